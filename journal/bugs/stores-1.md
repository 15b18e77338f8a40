# stores-1: connections stay on, or return to, a host that is not the present primary

- IDs: stores-1, stores-2, stores-4
- Status: fixed
- Test: HostSelectionTest.leavesFormerPrimaryAndNeverReturns

Found by a model-run test of 73584b5f. After a switchover the source agent stayed on the fenced primary, so a subscriber was falsely `CAUGHT_UP`. After a restart it returned to a former primary, and closed a finding. A watermark source stayed on a standby.

**Cause.** The driver took the first host that it accepted, once for each connection.

**Fix.** `HostSelector` asks every host, and takes the primary with the highest timeline. It asks again every 3 s, which ends a session on a replaced host. While a host does not answer, a timeline below the last one seen, or that of the checkpoint, is refused. A watermark source uses a standby only if every host is one.

**Cost.** With several hosts, each agent opens one short connection to each every 3 s. A host that hangs delays a new connection by 1 s. A promoted standby that stays in the URL becomes the source.
