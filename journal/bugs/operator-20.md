# operator-20: a replacement monitor waits for members that it never calls

- IDs: operator-20
- Status: fixed
- Test: MembershipTest.replacesTwoOfThreeMonitorsAtOnce

Found by a model-run test of 73584b5f. It never joined.

**Cause.** Peers sent the names of the members without their addresses.

**Fix.** They send both.

**Cost.** One new protocol field.
