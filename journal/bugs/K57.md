# K57: a node runs on with an exhausted heap, or without one of its threads

- IDs: K57
- Status: fixed
- Test: FatalErrorHandlerTest.stopsAProcessWhoseHeapStaysExhausted

Found by a model-run review. The leads 2, 4 and 5 of the operator tests are of the same kind.

**Cause.** There were five. A library can catch an `OutOfMemoryError`. With a full heap, the handler of fatal errors could not load what halting needs. Ratis replaces that handler with its own, so no process with a monitor stopped for an uncaught error. Ratis does not notice the death of its threads. One exception ended a monitor's read barrier or a scheduled task for good.

**Fix.** A watchdog thread allocates 1 MiB and looks for deadlocks every 10 s; three failures in a row end the process. The handler loads its classes in advance, and is restored after Ratis replaces it. A dead thread of Ratis restarts the replica (`DeadConnectionTest.restartsItsReplicaAfterAThreadOfRatisHasDied`), and repeated tasks log an exception and continue. The Raft port also permits the keepalives that it used to answer with `too_many_pings` (`DeadConnectionTest.acceptsKeepalivesOnTheRaftPort`).

**Cost.** One short safepoint every 10 s. A thread that is blocked without a deadlock, as on a stalled disk, shows in `/readyz`, `catchup nodes` and the verdicts, but not in `/healthz`.
