package dev.catchup.testbed.copyhost;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import dev.catchup.testbed.common.copyhost.ApplierSettings;
import dev.catchup.testbed.common.copyhost.CopyHostClient;
import dev.catchup.testbed.common.copyhost.CopyHostSettings;
import dev.catchup.testbed.common.copyhost.DataFaultKind;
import dev.catchup.testbed.common.copyhost.FaultRequest;
import dev.catchup.testbed.common.copyhost.FaultResponse;
import dev.catchup.testbed.common.copyhost.KeyPick;
import dev.catchup.testbed.common.copyhost.ShardProgress;
import dev.catchup.testbed.common.copyhost.StoredRow;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.document.DocumentGenerator;
import dev.catchup.testbed.common.document.KeyKind;
import dev.catchup.testbed.copyhost.source.LogEntry;
import dev.catchup.testbed.copyhost.store.RowProjector;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** A copy host with two shards on real stores, driven through its HTTP API. */
final class HostFixture implements Closeable {
  static final List<Integer> SHARDS = List.of(0, 1);
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final InMemoryLog log = new InMemoryLog();
  private final DocumentGenerator generator = new DocumentGenerator(1);
  private final SplittableRandom random = new SplittableRandom(2);
  private final CopyHostSettings settings;
  private CopyHost host;
  private int nextFaultId;
  private int nextKeyIndex;

  HostFixture(Path directory, ApplierSettings.WatermarkMode mode, boolean coalesce, View... views)
      throws IOException {
    ApplierSettings applier = new ApplierSettings(4, mode, coalesce, Duration.ofMillis(50));
    List<CopyHostSettings.ViewSettings> viewSettings =
        Stream.of(views)
            .map(view -> new CopyHostSettings.ViewSettings(view, applier, SHARDS))
            .toList();
    Path file = directory.resolve("settings.json");
    new CopyHostSettings(
            0,
            "",
            "",
            directory.resolve("data"),
            directory.resolve("journal"),
            "127.0.0.1",
            0,
            viewSettings)
        .writeFile(file);
    settings = CopyHostSettings.readFile(file);
    host = CopyHost.start(settings, log);
  }

  CopyHostSettings getSettings() {
    return settings;
  }

  CopyHostClient getClient() {
    return new CopyHostClient("127.0.0.1", host.getHttpPort());
  }

  void restartHost(boolean wipeDisk) throws IOException {
    host.close();
    if (wipeDisk) {
      IOUtils.rm(settings.dataDirectory());
    }
    host = CopyHost.start(settings, log);
  }

  /** Appends inserts, updates and deletes of regular keys to both shards. */
  void writeWorkload(int entryCount, Duration age) {
    for (int i = 0; i < entryCount; i++) {
      int shard = i % SHARDS.size();
      String key = KeyKind.REGULAR.createKey(shard, random.nextInt(100));
      byte[] value = random.nextInt(10) == 0 ? null : generateValue(KeyKind.REGULAR);
      log.appendEntry(shard, key, value, System.currentTimeMillis() - age.toMillis());
    }
  }

  /** Writes a new key, or the hot key, to shard 0 and returns it. */
  String writeKey(KeyKind kind) {
    String key = kind.createKey(0, kind == KeyKind.HOT ? 0 : nextKeyIndex++);
    log.appendEntry(0, key, generateValue(kind), System.currentTimeMillis());
    return key;
  }

  FaultRequest createFault(DataFaultKind kind, View view, int count, KeyPick pick) {
    return FaultRequest.create(nextFaultId++, kind, view, List.of(0), count, pick);
  }

  FaultResponse injectFault(DataFaultKind kind, View view, int count, KeyPick pick)
      throws IOException {
    return getClient().injectFault(createFault(kind, view, count, pick));
  }

  ShardProgress getProgress(View view, int shard) throws IOException {
    return getClient().getProgress().stream()
        .filter(progress -> progress.view() == view && progress.shard() == shard)
        .findFirst()
        .orElseThrow();
  }

  void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(20)).atMost(TIMEOUT).until(condition);
  }

  void waitUntilApplied(View view, int shard) {
    waitUntil(() -> getProgress(view, shard).appliedPosition() == log.getHead(shard));
  }

  /** Waits for the head, then returns the keys whose rows differ from the source's projection. */
  Set<String> findIncorrectKeys(View view) throws IOException {
    Set<String> incorrectKeys = new HashSet<>();
    for (int shard : SHARDS) {
      waitUntilApplied(view, shard);
      Map<String, List<StoredRow>> actual = new HashMap<>();
      getClient()
          .dumpShard(
              view,
              shard,
              row -> actual.computeIfAbsent(row.key(), _ -> new ArrayList<>()).add(row));
      for (LogEntry entry : log.listLatestEntries(shard)) {
        List<StoredRow> expected =
            RowProjector.projectValue(view, entry.value()).stream()
                .map(row -> new StoredRow(entry.key(), entry.position(), new String(row, UTF_8)))
                .toList();
        if (!expected.equals(Objects.requireNonNullElse(actual.remove(entry.key()), List.of()))) {
          incorrectKeys.add(entry.key());
        }
      }
      incorrectKeys.addAll(actual.keySet());
    }
    return incorrectKeys;
  }

  @Override
  public void close() throws IOException {
    host.close();
  }

  private byte[] generateValue(KeyKind kind) {
    return generator.generateDocument(kind, random.nextInt(200, 400), System.currentTimeMillis());
  }
}
