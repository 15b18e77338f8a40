# kafka-6: a replica that was shortened inside a transaction was `LAGGING`

- IDs: kafka-6
- Status: fixed
- Test: KafkaLogFilesTest.claimsTailThatIsLostInsideTransaction

A model-run test cut a follower's segment inside a committed transaction. No finding opened.

**Cause.** `ReplicaFollower` ignored the broker's high watermark whenever the cursor waited for a marker.

**Fix.** It compares the high watermark with the end that the search for the marker reached.

**Cost.** None.
