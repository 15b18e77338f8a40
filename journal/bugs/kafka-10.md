# kafka-10: one Avro schema with an invalid default stopped every shard

- IDs: kafka-10
- Status: fixed
- Test: AvroFormatTest.ignoresDefaultThatDoesNotFitItsType

A model-run test found every shard `UNKNOWN` (`internal_error`) after one valid record whose schema has `"default": null` in a string field.

**Cause.** `AvroDecoder` converted each default, and nothing caught Avro's exception.

**Fix.** An invalid default is ignored. Any exception of the schema parser makes only the records of that schema undecodable.

**Cost.** None.
