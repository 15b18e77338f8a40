# Memory over two hours of load

**Problem.** In `scenarios/two-hours.yaml`, each source agent's anonymous RSS rose by about 0.2 MiB per minute to the end, apart from a few
larger steps. Its heap after collections, the JVM's native memory tracking and its checkpoints stayed level.

**Evidence.** A second run of 14 minutes compared `/proc/PID/smaps` between minutes 6 and 14. The Java heap's resident size did not change,
and glibc's arenas grew by 1.0, 3.9 and 3.1 MiB in the three agents. `jcmd PID System.trim_native_heap` then returned 58 to 69 MiB from each.

**Likely cause.** The key tables and `KeyNameStore` use `calloc`, which the JVM does not track. Deleting and re-creating keys makes a store
grow and compact repeatedly, and glibc keeps the freed buffers. A store compacts when half of it is released, so its own size is bounded.

**Not changed.** `-XX:TrimNativeHeapInterval` is the obvious candidate, but no run shows yet that it stops the growth, or what it costs
the huge pages of the index.

**Wrong guess.** The copy agents' heap after young collections rose by 1 to 2 MiB per minute at first. That was garbage in the old generation:
within 40 minutes it fell from over 300 MiB to under 70 MiB, and G1 returned the memory.
