# remainder-r8-14: Kafka keys of `LongSerializer` from 2^24 on need the option `key_format`

- IDs: remainder-r8-14
- Severity: C
- Status: open
- Test: expected to fail: AvroFormatTest.decodesLargeLongKeyWithoutOption

It remains of [field-r7-6](field-r7-6.md): such a key can look like the header of a registered schema.

**Considered, and not built.** The bytes alone cannot decide, since a registered key can have exactly three bytes of data. Taking a key that fails to decode for a long would turn `UNKNOWN` into a false `MISSING` for those that decode by chance.
The registry's subjects could decide under its default naming. But a subject that is registered later would then change the IDs of keys that are already hashed, and only in agents that restart.
