# K85: an agent without a disk waits for its paused peer

- IDs: K85
- Status: open, the wait for a peer that does not answer is now 6 s instead of 15 s
- Test: TransferRequestTest.stopsWaitingAfterSecondUnansweredCall

Found by a model-run fault test (seed 1014), which was not repeated. On a compacted log, neither source agent read the entries during the wait, and keys of a lagging copy were `record_overdue` for some seconds.

**Cause.** A peer whose call timed out counted as resuming, so the agent waited for it.

**Fix.** The agent reads the source after the second unanswered call, and fetches the peer's history later. Entries that are compacted during those 6 s, or before the rebuild reaches them, are still read by no agent. A peer that pauses in the middle of a transfer is noticed only by the keepalive, after 15 s.

**Cost.** A peer that is merely slow for over 6 s causes a needless read of the source.
