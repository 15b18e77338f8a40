# K81: the testbed's checker ignores kinds and watermarks

- IDs: K81
- Status: open, shown by a test; no fix tried
- Test: CheckerTest.rejectsFindingOfWrongKind (expected to fail)

Found by a model-run review. The checker accepts `unexpected` for a removed record.

**Cause.** Its gaps have no kind, and its recording has no watermark. It does not know which source agents serve a
shard, so P2's clock stops while any two are down. A broker replica's lag is still unbounded for 30 s after a failure.

`testing/fault-cases/record/checker.py` does check kinds (`F7 kind`) and stated watermarks (`J6 watermark`). It and the
independent check have copies without a watermark. Both use only PostgreSQL copies.
