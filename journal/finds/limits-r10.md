# The fixes of key limits, notes and `copy_to`

Model-run, on separate processes at 3d0958bf, on eight cores of a shared machine. The finds are `limits-r10-1` to `limits-r10-7` in [bugs](../bugs/README.md).

## What passed, in one run each

| Subject | Triggers |
|---|---|
| `repair` beyond the key limit, in one table | 300,000 lost or corrupt rows beside 200 source updates/s. Lost rows beside 3,000 updated rows/s, statements of 20,000 rows, and writes of the damaged keys |
| Neighbours of a flood | A loss of 3,000 rows and its repair, updates of 8,000 rows a second, and one corrupt row |
| A partial backup without a watermark | A lost disk beside a loss of 30,000 rows and 16,000 late keys: no false finding, and an exact export |
| Notes | A detach, a restore, an attach, a repair and a lost log in turn. A store that is down while the copy agent loses its disk, or all nodes are upgraded from 04327ffc, and then the monitor loses its disk |
| `copy_to` | 1,234 documents over 8 source types, 26 target mappings and nested objects, except for `limits-r10-3`. A second source of a target under `data_path`. A stale document after an upgrade from 04327ffc |

## Leads

- After an upgrade from 04327ffc, an intact index of 60,000 documents with a `copy_to` was `UNKNOWN` for 36 and 51 s, and one without it for 1 s. `clients-r10-1` states that cost, but the changelog's upgrade steps do not.
  With `catchup run`, the reason was `no_quorum` for that time.
- By the code, `repair` waits its further 15 s for each view-shard with an incomplete list, one after the other.
- By the code, a field in `stored_only_fields`, as with `index: false`, has its targets of `copy_to` unchecked.
- In one run, a range of about 160,000 lost rows had the kind `corrupt`, from another finding of its table. 18d487a9 showed that too.
- Read, but not run: the fixes of `operator-r10-4` and `operator-r10-5`. Not run: MySQL, three monitors, and `overload-r10-1` with other triggers than 60 tables of corrupt rows.
