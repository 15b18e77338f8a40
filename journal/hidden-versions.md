# Versions that the history lacks, while a key has a gap

## Problem

A snapshot, a compacted log or `history_max_size` can hide versions of a key that has an unconfirmed gap. Model-run
simulation seeds showed three errors:

| Error | Seeds |
|---|---|
| New wrong content counted as a hidden version and restarted the age, so the finding was late ([K35](bugs/K35.md)) | 11215, 502784, 910009, 958707, 7716090, 7719016 |
| A worker passed through dropped versions. They counted as damage, and the gap timed out | 808789 |
| The finding named an entry that a hidden version had undone ([simulation-5](bugs/simulation-5.md)) | 21019, 722879, 772644, 8003607 |

## New content that no known version explains

It is a hidden version, which restarts the age, or damage, which does not. Without a stored position the two look the same.

| Rule | Outcome |
|---|---|
| Restart the age, if the floor passed the watermark in this round (the former rule) | The first two rows above |
| Restart whenever a version may be hidden | Not built: one corruption of a stuck hot key would be up to 45 s late |
| Keep the age | Not built: a worker that trails behind a short history would time out |
| Keep the dropped fingerprints of keys with gaps | Not built: it does not cover holes, and a failover loses them |
| Set the age back by a tenth of `gap_timeout` | All seeds pass, but `HotKeyTest.inheritsTheAgeOfChangingCorruption` fails: in a new table, a key that is corrupted in every round never ages |
| The same, only while the floor is above the settled watermark. A table without one only caps the age (chosen) | All pass |

A version at or below a position that the watermark passed `gap_timeout` ago lacks an entry that has been due for that
long, so the doubt ends there. One change costs 4.5 s of the 15 s that P2 leaves. A stored position between that of the
former content and that of a known entry still restarts the age in the round that meets the hole, since it is evidence
of a newer version.

That rule serves holes. Behind a history that its size limit has cut, it let a key time out that was written every 9 to 45 s.
Such a key has a second age, and is undecidable between the two timeouts ([L30](bugs/L30.md)).

## The position after a hole

A first fix gave every unconfirmed gap the position of a snapshot after a hole. That undid [K79](bugs/K79.md): most keys are not written in
the hole, and lost their exact position. A key state now carries 16 bits of the due content's hash, and a gap moves only if the
snapshot has other content than was due.

A key that returns to the held content and then to the due one, all within the hole, looks like a key that was not written. Its finding
names the earlier entry with that content, which the simulation's checker accepts in this case alone.
