# rows-r10-3: A table without a key can be verified through a new snapshot of the source that its watermark has not reached

- IDs: rows-r10-3
- Severity: A
- Status: open
- Test: none yet; `KeylessChecker` has an allowance for it, which 18 of 1,000 seeds need
- Cases: none

Found by [a model-run review](../test-review-verdicts.md) of that allowance, by reading. Every key then equals a version from the verified position on, but the copy may still apply entries that cancel each other.
The allowance cites the sixth exception, which covers only copies without a watermark. It was not shown on real stores.

**Fix to try.** Keep the verified position at such a watermark, and remove the allowance.
