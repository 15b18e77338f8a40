# remainder-r8-14: Kafka keys of `LongSerializer` from 2^24 on need the option `key_format`

- IDs: remainder-r8-14
- Severity: C
- Status: open
- Test: none yet

It remains of [field-r7-6](field-r7-6.md): such a key can look like the header of a registered schema.
