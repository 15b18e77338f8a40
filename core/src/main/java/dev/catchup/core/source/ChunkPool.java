package dev.catchup.core.source;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Optional;

/** The bounded memory that the change histories of all shards share. Thread-safe. */
public final class ChunkPool {
  /** Supplies memory in large extents, such as regions of a mapped file. */
  public interface ExtentSupplier {
    /** Returns empty if the size limit is reached or the disk is full. */
    Optional<MemorySegment> allocateExtent();
  }

  private final ExtentSupplier supplier;
  private final long chunkByteCount;
  private final ArrayDeque<MemorySegment> freeChunks = new ArrayDeque<>();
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

  /** Returns empty if the pool is exhausted. */
  synchronized Optional<MemorySegment> acquireChunk() {
    if (freeChunks.isEmpty()) {
      supplier.allocateExtent().ifPresent(this::splitExtent);
    }
    Optional<MemorySegment> chunk = Optional.ofNullable(freeChunks.poll());
    usedChunkCount += chunk.isPresent() ? 1 : 0;
    return chunk;
  }

  synchronized void releaseChunk(MemorySegment chunk) {
    usedChunkCount--;
    freeChunks.push(chunk);
  }

  private void splitExtent(MemorySegment extent) {
    for (long offset = 0; offset + chunkByteCount <= extent.byteSize(); offset += chunkByteCount) {
      freeChunks.add(extent.asSlice(offset, chunkByteCount));
    }
  }
}
