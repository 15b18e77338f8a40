# operator-r10-3: After a restore, the finding of a partition that was detached since the backup closes as `repaired`

- IDs: operator-r10-3
- Severity: B
- Status: fixed
- Test: NoteDurabilityTest.callsNoDetachedRecordRepairedAfterARestore
- Cases: `restore-after-detached-partition`

Found by a model-run test of 18d487a9. It breaks `docs/api.md`: `repaired` means that "a later read showed the records correct". It showed 4 of 4 times with a finding that has no other keys, and the control passed.
The finding of the partition stays open, so no verdict is wrong.

It also showed with two MySQL tables that exchange their names. 04327ffc says `repaired` too.

**Cause.** A gap table forgets an empty group once its finding is closed, and with it where the keys went. The restored log still trusted that table to have all keys, and found no group.

**Fix.** A table that forgets a group with successors withdraws its adoption, so any log must offer its findings again. Keeping such groups was rejected, since they would stay in every result.

**Cost.** One more offer and round for the other open findings of that view-shard, after a merge or a departure.
