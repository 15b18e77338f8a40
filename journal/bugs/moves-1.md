# moves-1: lag is `absent` if a key's move and its return are both in the backlog (gap in the fix of engines-2)

- IDs: moves-1
- Status: open, no fix tried
- Test: the fault case `both-moves-in-backlog` (expected to fail)

Found by a model-run test on real processes. [Its report](../../testing/fault-cases/moves/FINDS.md) has the trigger, the effect and the cause.
