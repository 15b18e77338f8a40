package dev.catchup.integration;

import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.RowHasher;
import java.io.DataInput;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the calls of the {@link RowHasher}; a connector makes some for each row that it reads. */
record CountingCopy(Copy copy, AtomicLong hasherCallCount) implements Copy {
  @Override
  public boolean needsLivenessSignal() {
    return copy.needsLivenessSignal();
  }

  @Override
  public CopyReader openReader(Set<Integer> shards, RowHasher hasher) throws IOException {
    return copy.openReader(shards, countCalls(hasher));
  }

  @Override
  public CopyReader resumeReader(Set<Integer> shards, RowHasher hasher, DataInput checkpoint)
      throws IOException {
    return copy.resumeReader(shards, countCalls(hasher), checkpoint);
  }

  private RowHasher countCalls(RowHasher hasher) {
    return (RowHasher)
        Proxy.newProxyInstance(
            RowHasher.class.getClassLoader(),
            new Class<?>[] {RowHasher.class},
            (_, method, arguments) -> {
              hasherCallCount.incrementAndGet();
              return method.invoke(hasher, arguments);
            });
  }
}
