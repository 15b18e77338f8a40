# kafka-11: a schema registry's transient 404 was permanent

- IDs: kafka-11
- Status: fixed
- Test: AvroFormatTest.decodesRecordOnceRegistryKnowsItsSchema

A model-run test had the registry answer 40403 for a new ID for 2 s. Its records stayed undecodable; for a key schema, intact rows were
`MISSING`.

**Cause.** `SchemaRegistry` took the first 40403 as final, and an entry is decoded only once.

**Fix.** For 30 s an unknown ID is a read failure, which is retried. All IDs share one such period per minute, so that garbage cannot stop a
reader. An ID that appears only later has the old effect until its keys are written again.

**Cost.** A record with an ID that never appears delays its partition by up to 30 s.
