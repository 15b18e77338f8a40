# K39: a new snapshot moves inherited findings away from their positions

- IDs: K39
- Status: fixed
- Test: FindingPlannerTest.coversTheEarlierPositionsOfKeysThatANewTableFindsInASnapshot

Found by the model-run independent check, in upgrades from 6105ff6 with a PostgreSQL source. The fault case
`manual/upgrade-keeps-positions` shows it: findings at 24775456 moved to 24791032.

**Cause.** A snapshot gives every row its own position, which is only an upper bound. A finding that took over from one of a
lost table treated it as exact.

**Fix.** The agent reports which groups have such a position. Their findings start at the lowest position of the earlier
findings whose keys they may have, until the group's lowest position changes.

**Cost.** The range is wider than the loss, also for one key, and may include an unrelated earlier finding's position. One more
field in a report.
