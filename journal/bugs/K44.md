# K44: saturated brokers can cause a wrong lag

- IDs: K44
- Status: open, a test shows the likely cause; no fix was built
- Test: SynchronizationTest.datesNoEntryBeforeItsCommitByASlowBroker (expected to fail)

Found by a model-run `ledgerfield-failures.yaml`. 20 verdicts had a wrong lag; the two that were read called an in-sync replica `LAGGING` by 10 s.

**Cause (likely).** `Synchronization.estimateCommitNanos` dates an entry by its producer's timestamp, but not before the
agent's previous read. If a broker delays both the write and that read, the delay becomes the copy's lag.

**Considered.** Dating entries by their arrival would understate true lag after each outage of a source agent, which gives a
false `CAUGHT_UP`. The history must keep both bounds of a commit, and report their difference as `uncertaintyMillis`.
That changes the entry's layout, the checkpoint and the transfer.
