# record-r10-3: `wait --head` passes a sink that lacks a committed Kafka transaction whose marker is late

- IDs: record-r10-3
- Severity: A
- Status: fixed
- Test: TopicVerdictTest.waitsForTransactionThatIsOpenAtTheCall
- Cases: none

Found by a model-run test of 18d487a9.

- **Trigger:** `commitTransaction` returns while the coordinator cannot reach the partition's leader. Kafka acknowledges a commit before it writes the markers
- **What happens:** The wait is verified, also 7 s after the commit, although no sink can have the records
- **Promise:** `wait --head`: the copies hold everything that the source had committed before the call
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1. Without the fault, 0 of 30 waits passed
- **Cause:** Read. A wait counts only the committed entries that the partition shows (`PendingLog`). There, a commit that awaits its marker is an open transaction

**Fix.** A wait's target includes each partition's high watermark at the call (`ShardCommitProbe`), so every transaction that was open then must end first. Asking the coordinator for the transaction's state was not built:
it needs `Describe` on each transactional ID, and omits the others in silence.

**Cost.** One `ListOffsets` to each leader from each source agent, per wait. A wait lasts as long as an open transaction, also one that has nothing committed behind it.
A verdict's source position still ends at the last record that is known to be committed.
