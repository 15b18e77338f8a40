# L28: A sink that keeps rows marked `__deleted` is `MISSING` unless `soft_deletes` is set

- IDs: L28
- Severity: B
- Status: open; no fix is possible without hiding a true loss
- Test: expected to fail: AmbiguousSinkTest.blamesNoSinkThatKeepsMarkedRowWithoutSoftDeletes

Listed by a model-run review of 04327ffc.

- **Trigger:** A sink keeps rows marked `__deleted`, `soft_deletes` is unset, and the view cannot tell a marked row from the old one
- **What happens:** The intact sink is `MISSING`
- **Promise:** P2
- **Evidence:** `docs/connectors/kafka.md`

**Proof.** The view omits `__deleted`. History A: the sink is meant to keep marked rows, and its readers filter them. History B: it is meant to remove them, and upserts the marker as a row, or skips it. The topic,
the compared fields and the watermark are equal, and even the sink's write is the same if it upserts. P2 demands `MISSING` in B. Answering `UNKNOWN` until the sink has been seen to remove a marked row would hide
every sink that applies no delete at all. A view that compares `__deleted` can tell, and is a `configuration_mismatch`.
