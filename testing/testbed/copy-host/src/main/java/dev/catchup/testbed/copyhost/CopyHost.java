package dev.catchup.testbed.copyhost;

import dev.catchup.testbed.common.copyhost.CopyHostSettings;
import dev.catchup.testbed.common.copyhost.ShardProgress;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.events.StoreJournal;
import dev.catchup.testbed.copyhost.apply.DamageRegistry;
import dev.catchup.testbed.copyhost.apply.KeyMatcher;
import dev.catchup.testbed.copyhost.apply.SourceFeed;
import dev.catchup.testbed.copyhost.apply.ViewApplier;
import dev.catchup.testbed.copyhost.fault.FaultInjector;
import dev.catchup.testbed.copyhost.source.SourceLog;
import dev.catchup.testbed.copyhost.store.LuceneStore;
import dev.catchup.testbed.copyhost.store.RocksStore;
import dev.catchup.testbed.copyhost.store.ViewStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.apache.lucene.util.IOUtils;

/** The stores, appliers and HTTP API of one copy host. */
public final class CopyHost implements Closeable {
  private final Map<View, ViewApplier> appliers = new EnumMap<>(View.class);
  private final Map<View, FaultInjector> injectors = new EnumMap<>(View.class);

  /** In the order in which they must be closed. */
  private final Deque<Closeable> resources = new ConcurrentLinkedDeque<>();

  private int httpPort;

  private CopyHost() {}

  /** Opens the stores, resumes from their cursors and starts to serve. */
  public static CopyHost start(CopyHostSettings settings, SourceLog source) throws IOException {
    CopyHost host = new CopyHost();
    List<DamageRegistry> registries = new ArrayList<>();
    KeyMatcher keyMatcher = new KeyMatcher(registries);
    for (ViewApplier applier : host.openViews(settings, keyMatcher)) {
      registries.add(applier.getDamage());
      host.appliers.put(applier.getView(), applier);
      host.injectors.put(applier.getView(), new FaultInjector(applier, source, keyMatcher));
    }
    for (ViewApplier applier : host.appliers.values()) {
      applier.start();
    }
    SourceFeed feed = new SourceFeed(source, List.copyOf(host.appliers.values()));
    feed.start();
    host.resources.push(feed::close);
    HttpApi api =
        new HttpApi(host, new InetSocketAddress(settings.httpHost(), settings.httpPort()));
    host.resources.push(api);
    host.httpPort = api.getPort();
    return host;
  }

  public int getHttpPort() {
    return httpPort;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(resources);
  }

  ViewStore getStore(View view) {
    return getForView(appliers, view).getStore();
  }

  FaultInjector getInjector(View view) {
    return getForView(injectors, view);
  }

  void stopAppliers() throws IOException {
    for (ViewApplier applier : appliers.values()) {
      applier.stopApplying();
    }
  }

  List<ShardProgress> getProgress() {
    return appliers.values().stream().flatMap(applier -> applier.getProgress().stream()).toList();
  }

  /** Opens in parallel, because each database replays its WAL after a kill. */
  private List<ViewApplier> openViews(CopyHostSettings settings, KeyMatcher keyMatcher) {
    return settings.views().parallelStream()
        .map(
            viewSettings -> {
              try {
                return openView(settings, viewSettings, keyMatcher);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            })
        .toList();
  }

  private ViewApplier openView(
      CopyHostSettings settings, CopyHostSettings.ViewSettings viewSettings, KeyMatcher keyMatcher)
      throws IOException {
    View view = viewSettings.view();
    Path stateDirectory =
        Files.createDirectories(settings.dataDirectory().resolve("faults").resolve(view.getName()));
    DamageRegistry damage = new DamageRegistry(stateDirectory.resolve("damaged-keys-v1.jsonl"));
    Path journalDirectory = settings.journalDirectory();
    StoreJournal journal =
        journalDirectory == null
            ? StoreJournal.createDisabled()
            : StoreJournal.open(journalDirectory, settings.hostIndex(), view.getName());
    resources.push(journal);
    Path storeDirectory = view.getStoreDirectory(settings.dataDirectory());
    ViewStore store =
        view == View.SEARCH
            ? new LuceneStore(storeDirectory, journal, damage.listFlips())
            : new RocksStore(view, storeDirectory, journal, damage.listFlips());
    ViewApplier applier = new ViewApplier(viewSettings, stateDirectory, store, damage, keyMatcher);
    resources.push(applier);
    return applier;
  }

  private static <T> T getForView(Map<View, T> valuesByView, View view) {
    T value = valuesByView.get(view);
    if (value == null) {
      throw new IllegalArgumentException("This host has no store for view=" + view.getName());
    }
    return value;
  }
}
