# limits-r10-7: `repair` blames another writer and skips some tables, if the corrupt rows of all tables exceed the limit of tracked keys

- IDs: limits-r10-7
- Severity: C
- Status: open
- Test: the case
- Cases: `repair-of-many-tables`

Found by a model-run test of 3d0958bf, in three of three runs. It is another trigger of [overload-r10-5](overload-r10-5.md). 18d487a9 has it too, in two of two runs. 04327ffc passed once, with all 297,000 rows counted before the command.

30 tables have 9,900 corrupt rows each, with a limit of 224,000 keys, and nothing else writes the copy. The counts are steady before the command. It refuses 7 tables, as "its findings have grown from 577 to 9900 records during this run,
so another client may be writing the copy". With 60 tables, it refused 37. The control has 15 tables. A second `repair`, which the message advises, was not run.

**Cause (read).** Each `GrowthCheck` takes its first count before the first repair. The repair of the first tables frees the shared limit, so the later tables' lower bounds rise to their true counts.
