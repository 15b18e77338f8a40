# lookups-r10-6: While a host of a MySQL source's URL hangs, only a few `wait --head` calls per second succeed

- IDs: lookups-r10-6
- Severity: C
- Status: open
- Test: the fault case `waits-with-hung-host`
- Cases: `waits-with-hung-host`

Found by a model-run test of 3d0958bf. It is a regression of ee4c8fe2 ([record-r10-2](record-r10-2.md)), by reading; 18d487a9 passes in 2 of 2 runs. On 04327ffc no wait succeeded.

- **Trigger:** A listed replica is paused with SIGSTOP. 60 waits begin at once, with a timeout of 10 s
- **What happens:** 23 to 27 are verified. The others time out, although the copy is idle and `CAUGHT_UP`
- **Promise:** `wait --head` succeeds once the copy is verified; the API accepts 1,024 concurrent waits
- **Repeats (failed/run; controls passed/run):** 3/3; 1/1
- **Cause:** Read, and the logs agree (`too many reads of single records are in progress`). Each wait has a probe of its own, which holds one of a source agent's two permits for 1 s. `explain` needs the same permits; its delay was not measured
