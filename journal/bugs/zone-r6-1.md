# zone-r6-1: many source agents kept a broker's queue to the controller full, and its shards UNKNOWN

- IDs: zone-r6-1
- Severity: C
- Status: fixed
- Test: `CheckBackoffTest`, `StalledMetadataTest.sendsControllerNothingWhileAllReplicasAnswer`; `zone-loss-fleet.yaml` on separate machines

Found by a model-run `zone-loss-fleet.yaml`. Checks that had timed out stayed in the broker's queue, and each agent repeated its check at once. [`zone-loss.md`](../zone-loss.md) has the figures and the fix.
