# L19: Without the optional grants, and on MySQL, a row that a secondary index lacks can take hours to be found, and some kinds of index are never checked

- IDs: L19
- Severity: A
- Status: open, partly fixed
- Test: ScrubCoverageTest.findsRowThatAnIndexLacksWithoutGrants, reachesLastRowOfSecondaryIndexWithoutGrants and keepsMissOfIndexAcrossRestartOfAgent, IndexLookupTest, IndexRotationTest, SecondaryIndexTest; expected to fail: ScrubCoverageTest.findsRowThatAnIndexOnUserFunctionLacksWithoutGrants

Listed by a model-run review of 04327ffc.

- **Trigger:** A damaged secondary index, or disk damage under a cached page: PostgreSQL without the optional grants, and any MySQL
- **What happens:** Queries miss rows while the view is `CAUGHT_UP`. Only PostgreSQL's verdict says what is unchecked
- **Promise:** P1
- **Evidence:** `journal/bugs/K10.md`, the connectors' limits

**Fix.** With `SELECT` alone, each scrub pass looks up four slices of rows through an index, in one statement and so in one snapshot each (`IndexRotation`). A slice is 32 heap pages on PostgreSQL and 2,048 rows on MySQL.
A miss makes the table `UNKNOWN` (`copy_unreadable`), with the index and the remedy, and is looked up again in each pass. MySQL's verdict now says what is unchecked, too.

| Option | Assessment |
|---|---|
| Compare a count and a checksum through the index with those of the table | Not built. One statement cannot be paced, and a scan of the leaves passes an index that a new collation has misordered |
| Look up every row in each pass | Not built. Its random reads would evict the application's pages |
| A fixed number of lookups in each pass | Chosen. The load does not grow with the store; the time to reach a row does |

PostgreSQL has no hint, so the plan is read first. A wrong guess: that equality on all key columns selects that index. With the primary key among them the planner takes the primary key, so shorter prefixes are tried too.

**Cost.** Measured once, by the client, with cached pages on a busy machine: a slice took 6 to 26 ms on PostgreSQL (500,000 rows; an integer and a text index) and 5 to 7 ms on MySQL (10,000 rows). So a pass of a copy
adds about 60 and 25 ms. Its effect on write latency, and the cost with cold pages, were not measured. MySQL also needs a login for each pass, unless no table has a secondary index; the first version listed the
indexes even then, which a test of the scrub's query count refused.

**Second fix.**

- The position in each index, and each miss, outlast the reader and the agent (`ResumableScrub`, in a checkpoint of its own). A miss is on disk within about 6 s.
- PostgreSQL's expression and partial indexes are looked up if `pg_depend` shows that they use only built-in functions and types, or enums. The lookup has the `search_path` `pg_catalog`, so it runs no code of the table's owner.
  It has the index's collation too; an index with another one than its column was skipped before.
- A GIN index of an array, `jsonb` or `tsvector` must find each row by its own value, for one page in each pass. Hash and GIN indexes are also looked up when `amcheck` covers the B-trees, which had turned the lookups off.
- Each key part is compared in the type and with the operator of its operator class, which only a superuser can create. That adds `citext`, `pg_trgm`, and the built-in classes of GiST and SP-GiST that can find a value by itself.
- A failed slice is repeated after 1, 2, 4 and up to 64 passes, since a timeout costs the server a second each time.
- `unchecked_detail` names the indexes that support no lookup, or whose last one failed.

With 300,000 rows on a busy machine, by the client and in one run each, a pass of four slices took 0.1 s through an expression index. Four pages took 0.05 s through a GIN index of `jsonb` or `tsvector`, 0.4 s with 27 frequent
tags and 1 s with trigrams. The first version read 16 pages in each pass, and timed out on the trigrams; hence the single page.

**What remains.**

- One damaged entry among 2M rows with two indexes is reached within about 490 passes, or 5 hours; a GIN or GiST index takes a week or more. Damage to many entries is found sooner.
- Never checked, and named in the verdict: indexes on the functions of a user or an extension, BRIN, an extension's GiST, geometric types, partitions without a `SELECT` of their own, and MySQL's functional, full-text and spatial indexes.
- On PostgreSQL, a value with more rows than its share of 20,000 fetches for the slice. A slice that takes over 1 s there, or 0.5 s on MySQL, holds that index there.
- Entries in excess, and damage on disk under a cached page.
