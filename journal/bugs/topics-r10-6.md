# topics-r10-6: After an upgrade, a sink that decodes date columns but stores a nested JSON Schema value as written is `MISSING`

- IDs: topics-r10-6
- Severity: B
- Status: open
- Test: none yet
- Cases: `upgrade-decodes-nested-date`

Found by a model-run test of 3d0958bf. It is a regression of f448fb95. The case is skipped unless `JSON_SCHEMA_RELEASE_DIRECTORY` names the unpacked tarball of 04327ffc.

- **Trigger:** A JSON Schema has a date column, and another date under `additionalProperties`, which 04327ffc did not decode. The sink decodes the first and stores the second as a number. It is `CAUGHT_UP` under 04327ffc.
  The case is the sink; whether a real connector writes that mixture was not tested.
- **What happens:** After the upgrade, each new record is `corrupt`.
- **Promise:** P2. The upgrade steps announce only that old keys are `UNKNOWN` until they are written again. The new reading itself follows `docs/connectors/kafka.md`.
- **Repeats:** 2 of 2, and twice in an earlier form. The control, which restarts 04327ffc, passes.
- **Cause (read):** `KafkaSource.readAlternativeDocuments` offers the fully decoded and the fully encoded document, but not the earlier release's reading.

A sink that stores every value as written becomes a `configuration_mismatch` instead. On a trimmed topic, the remedy that it names, `decode_logical_types: false`, then gives `history_unavailable` (1 run).
