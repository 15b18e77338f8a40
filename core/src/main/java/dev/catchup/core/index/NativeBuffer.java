package dev.catchup.core.index;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Zeroed off-heap memory that is freed by {@link #free}, or else when it becomes unreachable.
 *
 * <p>Closing a shared {@link Arena} stops every thread, which thousands of growing tables cannot
 * afford, and an automatic arena keeps a replaced table until the next full collection.
 */
final class NativeBuffer {
  private static final MethodHandle CALLOC =
      findFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

  private final AtomicBoolean isFreed = new AtomicBoolean();
  private final MemorySegment segment;

  NativeBuffer(long byteCount) {
    MemorySegment address = allocateMemory(byteCount);
    if (address.equals(MemorySegment.NULL)) {
      throw new OutOfMemoryError("cannot allocate off-heap memory: byteCount=" + byteCount);
    }
    AtomicBoolean flag = isFreed; // The cleanup action must not refer to this object.
    segment = address.reinterpret(byteCount, Arena.ofAuto(), memory -> freeOnce(memory, flag));
  }

  MemorySegment getSegment() {
    return segment;
  }

  /** The segment must not be accessed afterwards. */
  void free() {
    freeOnce(segment, isFreed);
  }

  private static MemorySegment allocateMemory(long byteCount) {
    try {
      return (MemorySegment) CALLOC.invokeExact(byteCount, 1L);
    } catch (Throwable e) {
      throw new IllegalStateException("calloc failed: byteCount=" + byteCount, e);
    }
  }

  private static void freeOnce(MemorySegment memory, AtomicBoolean isFreed) {
    if (isFreed.getAndSet(true)) {
      return;
    }
    try {
      FREE.invokeExact(memory);
    } catch (Throwable e) {
      throw new IllegalStateException("free failed", e);
    }
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
