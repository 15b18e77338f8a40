# network-1: a rescan closed an extra row's finding while another shard's source agents were unreachable

- IDs: network-1
- Status: fixed
- Test: the fault case `unreachable-shard-closes-finding`

Found by a model-run test of 73584b5f. The finding closed as `repaired` while the row was still served.

**Cause.** A rescan forgot all placements, and a failed lookup left the row in no shard.

**Fix.** The placement by evidence of [kafka-1](kafka-1.md) covers it. It has no unit test of its own.

**Cost.** None.
