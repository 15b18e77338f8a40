# L9: In an upgrade from 0.2 after the loss of all disks, no monitor may be ready until the upgrade ends

- IDs: L9
- Severity: D
- Status: not a bug
- Test: the fault case `upgraded-leader-after-disk-loss`

Listed by a model-run review of 04327ffc.

- **Trigger:** Upgrade from 0.2; all disks lost; the upgraded monitor wins the election
- **What happens:** No monitor is ready until the upgrade ends; the case now avoids it
- **Promise:** Upgrade
- **Evidence:** `journal/final-check-cases.md`

**Decision.** Monitors of 0.2 can apply neither the record of the loss nor any finding with keys, which a rebuild commits next. They answer `no_quorum` until they
are upgraded, and lose nothing. Mixed versions may be `UNKNOWN`, and a fix would be code that exists only so that old nodes run.
