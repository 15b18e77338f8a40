package dev.catchup.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a file that was created and then written from one that was renamed into place. Both have a
 * new inode, but only the first causes a modification event under its name.
 */
final class WriteEvents implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteEvents.class);

  private final Set<Path> watchedFiles = new HashSet<>();
  private final Set<Path> modifiedRealPaths = new HashSet<>();
  private @Nullable WatchService service;

  void watchFile(Path file) {
    try {
      if (service == null) {
        service = file.getFileSystem().newWatchService();
      }
      Objects.requireNonNull(file.toRealPath().getParent())
          .register(
              service, StandardWatchEventKinds.ENTRY_CREATE, StandardWatchEventKinds.ENTRY_MODIFY);
      watchedFiles.add(file);
    } catch (IOException e) {
      LOGGER.debug("Cannot watch {}, so it counts as written in place", file, e);
    }
  }

  /** Must be called often, because the queue of events is bounded. */
  void readEvents() {
    for (WatchKey key = pollKey(); key != null; key = pollKey()) {
      for (WatchEvent<?> event : key.pollEvents()) {
        if (!(event.context() instanceof Path name)) {
          watchedFiles.clear(); // The queue has overflowed.
        } else if (event.kind().equals(StandardWatchEventKinds.ENTRY_MODIFY)) {
          modifiedRealPaths.add(((Path) key.watchable()).resolve(name));
        } else {
          modifiedRealPaths.remove(((Path) key.watchable()).resolve(name));
        }
      }
      key.reset();
    }
    modifiedRealPaths.removeIf(Files::notExists);
  }

  boolean mayBeModified(Path file) {
    readEvents();
    try {
      return !watchedFiles.contains(file) || modifiedRealPaths.contains(file.toRealPath());
    } catch (IOException e) {
      return true;
    }
  }

  @Override
  public void close() {
    try {
      if (service != null) {
        service.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable WatchKey pollKey() {
    return service == null ? null : service.poll();
  }
}
