# Races in the tests

## Problem

About half of all full CI runs failed, each on another test that had passed many times. Retries would hide the product's races too, so each cause had to be found.
All runs below were model-run, on 8 shared cores of a machine with a load average of 150 to 500.

## How to find them

| Method | Result |
|---|---|
| The suites with servers and the examples, at that load | No race in two passes of about 16 minutes |
| Two tests that had failed once, on 16 threads | 712 of 712 passed |
| The same, with the JVM stopped for 3.5 s every 6 s | 231 of 231 passed |
| Reading the fixtures, and part of the tests that use servers or wall time | The list after the next table; none of those was seen failing |
| **Suspending random threads for 20 to 500 ms, 2 to 4% of the time** | 4 of 790 agent tests failed within six minutes; seven causes in all, one in the product |

The wrong guess was that CPU load exposes races. The scheduler prefers a thread that has slept, so a reply or a commit is hardly delayed, and the
order of events stays the same. Stopping a whole process keeps that order too. `scripts/suspend_threads.py` stops single threads through ptrace, also those of the servers.

## Failures and their causes

| Test | Cause | Fix |
|---|---|---|
| `TopicVerdictTest` | The controller confirms a topic before a broker knows it, and that broker refused an offset. Seven classes created topics without waiting | `TopicAdmin` waits for every broker and leader, also after a delete and an added partition |
| `WebUiScreensTest.storesEqualNotes…` | Most likely a lost click. WebDriver reads coordinates and then clicks them, and a refresh moved the button by 57 pixels. With 300 such refreshes it lost 4 of 180 clicks | One script finds, hit-tests and clicks: 0 of 486 lost. The page's timeouts, the first suspect, no longer fire either |
| `UnresolvedPathTest` | [checkpoints-r6-1](bugs/checkpoints-r6-1.md), in the product. The first guess, a second source agent that had not read the entry yet, did not end the failures | An interrupted write is repeated |
| `CheckpointTest`, `ContinuousHistoryTest` | The test's channel sent a call on the closed connection of a restarted copy agent | A new channel after each stop |
| `DeadConnectionTest` | Awaitility installs a handler for the whole JVM, so one test's injected exception failed a concurrent test | The injecting test's thread group keeps it |
| `SnapshotTest.installsNoSnapshotWhile…` | A stop ended before the purge of the log, so the follower needed no snapshot | It restarts until the first segment is gone |
| PostgreSQL's `PacedReadTest` and `ContinuousHistoryTest` | The fixture waited for two WAL senders. One precedes the transfer, and a standby agent can close its own within 200 ms | It asks each agent for its head |
| OpenSearch's `MappingTest` | By reading: a write returns once its shard's node has a new field's mapping, and the reader got the earlier one | The fixture waits for the cluster's pending tasks after a write |
| Three examples | Starting took over 60 s at a load average of 500 | 180 s, except for a finding |
| `UnresponsiveBrokerTest.leavesLeader…` | By reading: the election could precede the reader's report, or the broker could still be fenced from the previous test | Heartbeats pass until the first step has ended; the fixture asks the controller whether a broker is fenced |
| `ScenarioIT.passesOnSeveralMachines` | By reading: the kill cancels or heals a skip that is not yet reported | The skip follows the kill |

Reading found these:

- About 45 waits had Awaitility's default of 10 s. It is now two minutes.
- The Kafka admin client repeated a change of a topic after 3 s, which then fails.
- `ServerCommandsTest` released ephemeral ports before their use, and Selenium could choose the port of a stopped server.
- Monitor tests used a leader's index while none was known, walked a directory with temporary files, and replaced a file that a monitor writes.
- A transaction's marker follows the reply to its commit.
- Two CLI tests needed an answer within one or two seconds.

## What remains

- The single earlier failures of `CheckpointTest.confirmsNoGapOfRestoredIndex…` and `ContinuousHistoryTest.extendsHistoryToEarlierHole…` were not reproduced. The first uses the
  channel above, and also needs the final checkpoint within 3 s. The second timed out at a load average of 171; a failed extension is repeated only after 30 s.
- Tests of three monitors assume that no election happens by itself, and Kafka's that no running broker is fenced. Stalls of several seconds break both.
- At load averages above 350, `SlowDiskTest.answersAndNeverRegresses…` once missed the read barrier's 2 s, which it needs by design. `TotalLossTest.keepsItsLogIfDisksWithAFutureTerm…` once
  waited 90 s for its first `CAUGHT_UP`. Its rebuild was then 0.2 s old, which suggests a late start and not a stuck one; it passed 27 of 27 runs with suspended threads.
- A longer timeout can hide a leak that a server's own timeout ends after 60 s. A review found that, and those checks now wait 45 s.
- The suites had fewer than three passes with suspended threads, and each pass found new causes, so more are likely.
- The [scenarios](bugs/K76.md) have limits in real time, and were not run with suspended threads.

## In whole runs afterwards

| Failure | Cause | Change |
|---|---|---|
| `keepsHistoryWhenStoppedLeaderFailsOver` waited for an unavailable shard | Probably the election came before the reader's timeout; no log shows it | That assertion has its own test, in which no replica can succeed the leader |
| `cache-classes` exited with 3 after four seconds | Probably another process took a port that the training run had chosen; warnings hid the message | The command tries three times, and prints the message. Six further runs had passed without that |
| A testbed never ended | `onExit` of an ended process awaited another that had its ID | Only live processes are awaited, and the examples kill only running jobs |
| `ExplainTest.waitsUntilPositionIsVerified` got exit code 3 for 1, once | Not shown, since the output was not kept. By reading, its precondition also matched an `UNKNOWN` verdict; the client's own timeout is the other suspect | It also waits for a known status. No assertion changed |

One later pass with suspended threads, over the 63 test classes outside `core` and the simulation that had changed between `04327ffc` and `66be9ac3`, found no race.
