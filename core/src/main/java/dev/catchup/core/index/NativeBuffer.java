package dev.catchup.core.index;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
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
  /** A cache line, so that no 32-byte or 64-byte slot lies in two. */
  static final long ALIGNMENT = 64;

  private static final MethodHandle CALLOC =
      findFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

  private static final MethodHandle MADVISE =
      findFunction("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final int MADV_HUGEPAGE = 14;
  private static final long HUGE_PAGE_BYTE_COUNT = 2 << 20;

  private final AtomicBoolean isFreed = new AtomicBoolean();
  private final MemorySegment allocation;
  private final MemorySegment segment;

  NativeBuffer(long byteCount) {
    MemorySegment address = allocateMemory(byteCount + ALIGNMENT);
    if (address.equals(MemorySegment.NULL)) {
      throw new OutOfMemoryError("cannot allocate off-heap memory: byteCount=" + byteCount);
    }
    requestHugePages(address.address(), byteCount);
    AtomicBoolean flag = isFreed; // The cleanup action must not refer to this object.
    allocation =
        address.reinterpret(
            byteCount + ALIGNMENT, Arena.ofAuto(), memory -> freeOnce(memory, flag));
    segment = allocation.asSlice(-address.address() & (ALIGNMENT - 1), byteCount);
  }

  MemorySegment getSegment() {
    return segment;
  }

  /** The segment must not be accessed afterwards. */
  void free() {
    freeOnce(allocation, isFreed);
  }

  private static MemorySegment allocateMemory(long byteCount) {
    try {
      return (MemorySegment) CALLOC.invokeExact(byteCount, 1L);
    } catch (Throwable e) {
      throw new IllegalStateException("calloc failed: byteCount=" + byteCount, e);
    }
  }

  /** With small pages, nearly every access to a large table also misses the TLB. */
  private static void requestHugePages(long address, long byteCount) {
    long start = (address + HUGE_PAGE_BYTE_COUNT - 1) & -HUGE_PAGE_BYTE_COUNT;
    long end = (address + byteCount) & -HUGE_PAGE_BYTE_COUNT;
    if (!IS_LINUX || end <= start) {
      return;
    }
    try {
      // A kernel that refuses the advice costs only speed.
      MADVISE.invokeExact(MemorySegment.ofAddress(start), end - start, MADV_HUGEPAGE);
    } catch (Throwable e) {
      throw new IllegalStateException("madvise failed: byteCount=" + byteCount, e);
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
