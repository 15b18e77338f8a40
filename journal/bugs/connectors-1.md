# connectors-1: a fenced former primary gave CAUGHT_UP while the new one did not answer

- IDs: connectors-1
- Status: fixed
- Test: HostSelectionTest.refusesFencedPrimaryWhileAnotherHostIsSilent

Found by a model-run test of an unreleased fix. A subscriber that lacked 100 rows was `CAUGHT_UP`; 73584b5f says `UNKNOWN`.

**Cause.** The fix of stores-1 accepts a read-only primary, and ignored a host whose probe failed.

**Fix.** A primary that is read-only by its own or its database's setting is refused, and left, while another host of the URL does not answer. A role's setting does not count, and so hides such a fence from that role.

**Cost.** None.
