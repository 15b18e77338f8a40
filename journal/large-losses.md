# Narrowing by key IDs

**Problem.** Narrowing descended through positions, and only within one position through key IDs. Each step scanned both
indexes whole, a high position took 9 to 12 steps, and each round began at the root. A record under another position was in two
ranges, so the first was taken for a loss until the second was listed. See [limits-r7-2](bugs/limits-r7-2.md).

**Decision.** The root's buckets of positions only select records. Below them, ranges are of key IDs, by which both indexes are
ordered, so a step costs the records of its ranges. The depth follows from the number of records: three splits for 67M.
A round leaves the mismatches of the first split, and the next key, to the following one.
