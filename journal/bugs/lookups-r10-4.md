# lookups-r10-4: A MySQL copy that follows an unlisted writer is `MISSING` if that host has just been promoted, or while the copy's replication is stopped

- IDs: lookups-r10-4
- Severity: B
- Status: open
- Test: the fault case `mysql-just-promoted-unlisted-writer`
- Cases: `mysql-just-promoted-unlisted-writer`, `mysql-unlisted-writer-stopped-copy`

Found by a model-run test of 3d0958bf. It remains of [remainder-r8-15](remainder-r8-15.md). No earlier commit was run.

- **Trigger:** A replica that `source_url` does not list is promoted, the copy follows it, and it takes writes at once. The former primary is idle and writable. Or the view is already `UNKNOWN` for that reason, and the copy runs `STOP REPLICA`
- **What happens:** `MISSING`, with durable findings for the new primary's rows
- **Promise:** `docs/connectors/mysql.md`: a replica that follows a writer which `source_url` does not list is `UNKNOWN`
- **Repeats (failed/run; controls passed/run):** 2/2 for each; 2/2
- **Cause:** Shown for the first trigger: the former primary's `SHOW REPLICAS` still lists both replicas 8 s after they have left, and `UpstreamCheck` excuses such an upstream. The control ends those dump threads. Read for the second: it counts only a channel whose receiver runs
