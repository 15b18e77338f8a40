package dev.catchup.core.source;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The bounded memory that the change histories of all shards share. Thread-safe.
 *
 * <p>Chunks come from the extent with the lowest address, so that the others drain.
 */
public final class ChunkPool {
  /** Supplies memory in large extents of one size, such as mapped files. */
  public interface ExtentSupplier {
    /** Returns empty if the size limit is reached or the disk is full. */
    Optional<MemorySegment> allocateExtent();

    /** Frees an extent that is no longer used. By default, that is left to the collector. */
    default void releaseExtent(MemorySegment extent) {}
  }

  private record Extent(MemorySegment memory, Deque<MemorySegment> freeChunks) {}

  /** A quarter of the used memory stays free, so that a steady load allocates no extent. */
  private static final int USED_CHUNKS_PER_SPARE = 4;

  private final ExtentSupplier supplier;
  private final long chunkByteCount;
  private final NavigableMap<Long, Extent> extentsByAddress = new TreeMap<>();

  /** Those with a free chunk. */
  private final NavigableMap<Long, Extent> availableExtents = new TreeMap<>();

  private long extentChunkCount;
  private long usedChunkCount;

  public ChunkPool(ExtentSupplier supplier, long chunkByteCount) {
    this.supplier = supplier;
    this.chunkByteCount = chunkByteCount;
  }

  public long getChunkByteCount() {
    return chunkByteCount;
  }

  public synchronized long getUsedByteCount() {
    return usedChunkCount * chunkByteCount;
  }

  /** Returns the surplus extents to the supplier, which may block on its disk. */
  public void releaseSurplusExtents() {
    Optional<Extent> extent = removeSurplusExtent();
    while (extent.isPresent()) {
      supplier.releaseExtent(extent.get().memory());
      extent = removeSurplusExtent();
    }
  }

  /** Returns whether the pool could do with one extent less. */
  synchronized boolean hasSurplus() {
    return (extentsByAddress.size() - 1) * extentChunkCount
        >= usedChunkCount + Math.ceilDiv(usedChunkCount, USED_CHUNKS_PER_SPARE);
  }

  /** Returns empty if the pool is exhausted. */
  synchronized Optional<MemorySegment> acquireChunk() {
    if (availableExtents.isEmpty()) {
      supplier.allocateExtent().ifPresent(this::addExtent);
    }
    if (availableExtents.isEmpty()) {
      return Optional.empty();
    }
    Deque<MemorySegment> freeChunks = availableExtents.firstEntry().getValue().freeChunks();
    if (freeChunks.size() == 1) {
      availableExtents.pollFirstEntry();
    }
    usedChunkCount++;
    return Optional.of(freeChunks.pop());
  }

  /** Returns a chunk of a lower extent than that of {@code chunk}, if one is free. */
  synchronized Optional<MemorySegment> acquireLowerChunk(MemorySegment chunk) {
    return availableExtents.lowerKey(findExtent(chunk).memory().address()) == null
        ? Optional.empty()
        : acquireChunk();
  }

  synchronized void releaseChunk(MemorySegment chunk) {
    Extent extent = findExtent(chunk);
    if (extent.freeChunks().isEmpty()) {
      availableExtents.put(extent.memory().address(), extent);
    }
    extent.freeChunks().push(chunk);
    usedChunkCount--;
  }

  private Extent findExtent(MemorySegment chunk) {
    return requireNonNull(extentsByAddress.floorEntry(chunk.address())).getValue();
  }

  private void addExtent(MemorySegment memory) {
    extentChunkCount = memory.byteSize() / chunkByteCount;
    Extent extent = new Extent(memory, new ArrayDeque<>());
    for (long index = 0; index < extentChunkCount; index++) {
      extent.freeChunks().add(memory.asSlice(index * chunkByteCount, chunkByteCount));
    }
    extentsByAddress.put(memory.address(), extent);
    availableExtents.put(memory.address(), extent);
  }

  private synchronized Optional<Extent> removeSurplusExtent() {
    Optional<Extent> unused =
        availableExtents.descendingMap().values().stream()
            .takeWhile(_ -> hasSurplus())
            .filter(extent -> extent.freeChunks().size() == extentChunkCount)
            .findFirst();
    unused.ifPresent(
        extent -> {
          availableExtents.remove(extent.memory().address());
          extentsByAddress.remove(extent.memory().address());
        });
    return unused;
  }
}
