# indexes-10: a released watermark is not withheld again after a rewind or an alias switch

- IDs: indexes-10
- Status: fixed
- Test: PendingWatermarksTest.withholdsWatermarkAgainAfterRewind

Found by a model-run test of 73584b5f. Replayed or unrefreshed writes were `MISSING`.

**Cause.** The value from before the rewind or the switch stayed released.

**Fix.** A rewind lowers the released and the pending values. A reader that begins to follow other storage withdraws them.

**Cost.** `CopyReader` has a new default method, `hasSwitchedStorage`. A rewind and a whole replay between two reads of the watermark, as while the agent is down, cannot be seen.
