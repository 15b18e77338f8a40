# K99: after overlapping faults, one skip was named after 89.5 s

- IDs: K99
- Status: open, the record was not kept; not reproduced
- Test: none: the order of the faults is not known exactly

Found by a model-run testbed run, whose checker accepted it. A `max_applied` applier skipped 15 entries. 25 s later four
copy agents restarted within 8 s, one with an empty disk. After another 38 s, a copy host was cut off for 27 s.

**Cause.** Unknown. If the shard's agent had the empty disk and did not get the gap's age back, `gap_timeout` began again
and ended during the cut. [record-11](record-11.md) and [K36](K36.md) fixed ways in which a new table refused the
monitors' backup, but nothing shows that they caused this.

In [seeds 3001 to 3003](K83.md), with lost disks and overlapping outages, the slowest finding of a copy with a stored or
declared watermark took 46.5 s on P2's clock.
