# clients-20: one stalled monitor delays a command by up to a minute

- IDs: clients-20
- Status: fixed
- Test: ClientCommandsTest.sendsNoSlowRequestToStalledMonitor

Found by a model-run test of 73584b5f. With `--timeout 2`, `findings export` took 64 s to reach the second monitor.

**Cause.** The time that a monitor may work on a request also applied to one that did not run at all, and each monitor got the whole duration of `wait` and `recheck`.

**Fix.** Before a slow request, the client calls `/healthz` with `--timeout`. `wait` and `recheck` pass on only the time that remains. A monitor that stalls during a request still takes that request's duration.

**Cost.** One more request for the slow commands.
