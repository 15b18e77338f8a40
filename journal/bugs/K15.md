# K15: on a saturated machine, one verified position was too high by one

- IDs: K15
- Status: open, the record was not kept; not reproduced
- Test: none: no cause or trigger is known

Found by a model-run `ledgerfield.yaml` at `4d6660a`, before the gap table: `listing` shard 2189 was `CAUGHT_UP` at 2140, where the checker had 2139.

**Cause.** Unknown; it may be the product or the checker.

No position was too high in [seeds 3001 to 3003](K83.md), in the recorded loads 3100 to 3106, or in `ScenarioIT` on an
[overloaded machine](K76.md). Those runs have far fewer shards, so they do not rule it out.
