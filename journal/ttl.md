# Records that expire

Two stores purge an expired record at different times, so each purge looked like a lost record or a dropped
delete. No option below was benchmarked; those marked "not built" were rejected by reasoning alone.

## Knowing when a record expires

| Option | Assessment |
|---|---|
| The source agent keeps the expiry in another column | The first plan. It cannot date a record that the source purged before the agent started, so the copy's left-over would be a false finding. Not built |
| Connectors pass each row's timestamp | Keeps the whole hash, but changes every connector, the copy's index, its checkpoint and the protocol. Not built |
| The expiry is part of the row hash | Chosen. Any fingerprint that reaches the source agent dates itself, and no connector or message changes |

The price is 32 bits of content hash instead of 56, in views with a TTL only. Fingerprints are compared per key,
so that is the chance of missing one damaged record, and does not grow with the number of intact ones. Field
hashes are shifted, not masked, because connectors add them up and only a shift commutes with the sum. The sum
of several rows has no usable expiry, which is why `rows` is excluded.

## Bounding the memory

A record that one side has purged deviates until the other does too, which may be never.

| Option | Assessment |
|---|---|
| Both digests omit expired records | Needs a scan whenever the cutoff moves, and hides wrong content. Not built |
| The copy's index adopts a placeholder | Connectors that add and subtract rows would then compute from a value that they never stored. Not built |
| The model moves the deviation to an off-heap table | Chosen. Rounds do not iterate over it, and a change of the key on either side takes it out again |

A new session has to find those keys again by narrowing.

## Known imprecision

An expired record is equivalent to the absence that preceded its insert. While that insert is in the history, an
expired record with wrong content is therefore called `stale`, not `corrupt`.
