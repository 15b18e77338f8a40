# api-9: one Avro record of 8 bytes stopped the source agents

- IDs: api-9
- Status: fixed
- Test: AvroFormatTest.allocatesNoFixedValueThatExceedsItsRecord

A model-run test wrote a record whose schema declares a `fixed` type of 1.8 GB. The agent ran out of memory.

**Cause.** Avro allocates the declared size before it reads.

**Fix.** A `fixed` value that is larger than its record makes the record undecodable, and a default of over 64 KiB is ignored.

**Cost.** None.
