# L2: The reports of about 55 earlier finds were lost, and those bugs are presumed open

- IDs: L2
- Severity: A
- Status: open
- Test: the fault cases `damaged-hot-keys` and `replaced-subscriber`, with their variants; HotKeyTest; the randomized connector contracts

Listed by a model-run review of 04327ffc. The [triggers are lost](../lost-fixes.md), so nothing can be reproduced. Only the subjects of two finds of severity A are known, `traffic-5` (hot keys) and
`replaced-1`. A model-run test of 18d487a9 tried both again:

| Subject | Runs | Result |
|---|---|---|
| A row with 100 updates per second that is lost, never updated or always corrupted, beside an intact one, under `contiguous` and `max_applied`, with a crash of each agent | 4 | One finding each within 60 s, none for the intact row, and no verified wait for a wrong table |
| Hot keys that are skipped or altered, in the independent check | 6 | No wrong verified position. Two were unlisted after 60.25 and 65.25 s, on saturated cores and with lost disks |
| A subscriber that is replaced by an older backup, or by one from before a repair; a swapped table; a standby of a forked primary. Each with its agent up and down | 8 | `MISSING`, and no verified wait |
| A store behind an address that moves | 3 | A false `CAUGHT_UP`: [record-r10-7](record-r10-7.md) |

This does not show that each lost find is absent from this code. Hot rows whose keys change had bugs of their own, from [record-r10-5](record-r10-5.md) on.

[A model-run review](../test-review-verdicts.md) reopened this: only two subjects were tried, and `partitions-6`, a third find of severity A, was not.
