# K12: a value that Debezium drops is not missed in the sink

- IDs: K12
- Status: not a bug
- Test: none

A model-run test of Debezium's types found that the topic lacks some columns and values ([kafka-decoding.md](../kafka-decoding.md)).

P1 and P2 compare a copy with the committed entries of the configured source, which is the topic. The sink equals every one of them, so
`CAUGHT_UP` is right. A database with `NaN` and one with the value that Debezium sends instead give the same topic, and the agents have
no access to that database. A PostgreSQL source audits the whole pipeline. The manual now says so. No case was run again.
