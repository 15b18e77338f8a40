# topics-r10-3: If a Debezium topic's partition 0 begins with an update, a missed delete or a foreign row from before the view's first audit gets no finding

- IDs: topics-r10-3
- Severity: B
- Status: open
- Test: none yet
- Cases: `missed-delete-without-snapshot`, `foreign-row-after-moved-update`

Found by a model-run test of 3d0958bf. It is a regression of the fix of [L29](L29.md) (2867b81b): 04327ffc reports `MISSING` in both cases.

- **Trigger 1:** The connector took no snapshot, so its topic has an update of a row that it never inserted. A view is added whose sink has missed a delete. The topic has that row's insert, delete and tombstone,
  but the agent's history has dropped them. The case shortens `history_retention` to 5 s. At a first installation, where the history has the delete, the row is `MISSING` (1 run).
- **Trigger 2:** The topic has every insert, but a key of partition 1 is updated in partition 0, as after adding partitions. The sink has a foreign row.
- **What happens:** The shard is still `UNKNOWN` (`configuration_mismatch`) after 70 s, without a finding. The reason says that the topic "has never named" the row, which is false in the first case,
  and that it "begins with changes of older rows", which is false in the second.
- **Promise:** P2.
- **Repeats:** 2 of 2 for each case. Both controls pass.
- **Cause (read):** `AlternativeCheck.compareRecord` takes a key that the agent has forgotten for one that was never written. `SurplusRows.StartScan` looks for the insert in partition 0 alone.
