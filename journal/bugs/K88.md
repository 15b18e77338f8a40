# K88: a formerly compacted topic is `UNKNOWN`

- IDs: K88
- Status: not a bug
- Test: KafkaSourceTest.stopsAtBatchWithFlippedBaseOffset

A model-run review found it, by reading.

Kafka keeps no record of an earlier `cleanup.policy`. On a topic that is not compacted, a corrupt base offset leaves the same hole, and the
manual promises `UNKNOWN` for a corrupt leader. To accept such holes would extend K23's false findings to every topic. No answer is wrong,
the manual states the limit, and `cleanup.policy=compact,delete` or retention ends it.
