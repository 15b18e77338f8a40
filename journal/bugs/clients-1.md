# clients-1: concurrent requests deadlock a monitor

- IDs: clients-1
- Status: fixed
- Test: ArchitectureTest.startsNoVirtualThread

Found by a model-run test of 73584b5f. Six parallel notes stopped every virtual thread of a follower.

**Cause.** Virtual threads that wait for a class initializer pin their carriers. Armeria's initializer waited for a lock whose next owner was an unmounted virtual thread.

**Fix.** Any library's initializer can take a lock, if only a logger's, so initializing that one class early would leave the kind. The product now starts no virtual thread. Each use was already bounded by a request limit or by the number of nodes or shards.

**Cost.** A platform thread for each node that a monitor polls, each slow request (about 1,700 at most) and each batch of rounds.
