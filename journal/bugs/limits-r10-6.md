# limits-r10-6: Without a watermark, a finding of over 4,096 keys neither shrinks nor exports its keys after its copy moves to another agent

- IDs: limits-r10-6
- Severity: C
- Status: open
- Test: the case
- Cases: `large-finding-after-move`

Found by a model-run test of 3d0958bf, in two of two runs; 04327ffc has it too. [overload-r10-4](overload-r10-4.md) had suspected it. It breaks F2.

60 s after 29,990 of 30,000 lost rows were restored, the finding still counted 30,000, and its export had no key. A restart of the same agent is the control.

**Cause (not examined).** By that entry, a move discards the backup's verified position, so the keys are only overdue.
