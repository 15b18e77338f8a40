package dev.catchup.config.store;

import dev.catchup.config.SourceServer;
import dev.catchup.spi.AlternativeDocument;
import dev.catchup.spi.InvalidKeyException;
import dev.catchup.spi.Source;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Passes each call to the servers that it concerns. Agents open their readers on those directly.
 */
public record MultiServerSource(List<SourceServer> servers) implements Source {
  private interface ServerCall {
    List<String> callServer(SourceServer server) throws IOException;
  }

  @Override
  public SourceReader openReader(
      String readerName, Set<Integer> shards, Map<Integer, ResumePoint> resumePoints)
      throws IOException {
    SourceServer server = getServer(shards);
    return server.source().openReader(server.qualifyReaderName(readerName), shards, resumePoints);
  }

  @Override
  public Optional<byte[]> readDocument(int shard, byte[] key, long position) throws IOException {
    return getServer(Set.of(shard)).source().readDocument(shard, key, position);
  }

  @Override
  public List<AlternativeDocument> readAlternativeDocuments(
      int shard, long position, boolean hasJsonColumns) throws IOException {
    return getServer(Set.of(shard))
        .source()
        .readAlternativeDocuments(shard, position, hasJsonColumns);
  }

  @Override
  public byte[] normalizeKey(String typedKey) throws IOException {
    return servers.getFirst().source().normalizeKey(typedKey);
  }

  /**
   * A server that fails leaves its shards with the key as typed, and does not affect the others.
   */
  @Override
  public Map<Integer, byte[]> normalizeKey(Set<Integer> shards, String typedKey)
      throws IOException {
    Map<Integer, byte[]> keys = new HashMap<>();
    InvalidKeyException refusal = null;
    for (SourceServer server : servers) {
      Set<Integer> ownShards =
          shards.stream().filter(server.shards()::contains).collect(Collectors.toSet());
      try {
        if (!ownShards.isEmpty()) {
          keys.putAll(server.source().normalizeKey(ownShards, typedKey));
        }
      } catch (InvalidKeyException e) {
        refusal = e;
      } catch (IOException e) {
        ownShards.forEach(shard -> keys.put(shard, typedKey.getBytes(StandardCharsets.UTF_8)));
      }
    }
    if (keys.isEmpty() && refusal != null) {
      throw refusal;
    }
    return keys;
  }

  @Override
  public boolean hasKeyTypePerShard() {
    return true;
  }

  @Override
  public List<Map<String, String>> splitKeys(int shard, List<String> keys) throws IOException {
    return getServer(Set.of(shard)).source().splitKeys(shard, keys);
  }

  @Override
  public Optional<String> dropDurableReader(String readerName) throws IOException {
    List<String> dropped =
        callServers(
            server ->
                server.source().dropDurableReader(server.qualifyReaderName(readerName)).stream()
                    .toList());
    return dropped.isEmpty() ? Optional.empty() : Optional.of(String.join(", ", dropped));
  }

  @Override
  public boolean dropDurableResource(String resourceId) throws IOException {
    return !callServers(
            server ->
                server.source().dropDurableResource(resourceId) ? List.of(resourceId) : List.of())
        .isEmpty();
  }

  @Override
  public List<String> listNotes() {
    return servers.stream()
        .flatMap(server -> server.source().listNotes().stream())
        .distinct()
        .toList();
  }

  @Override
  public List<String> checkStore() throws IOException {
    return callServers(server -> server.source().checkStore());
  }

  /** Calls every server, also after one has failed, and adds its name to each result. */
  private List<String> callServers(ServerCall call) throws IOException {
    List<String> results = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (SourceServer server : servers) {
      try {
        call.callServer(server)
            .forEach(result -> results.add("%s (server %s)".formatted(result, server.name())));
      } catch (IOException e) {
        failures.add("server %s: %s".formatted(server.name(), e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException(String.join("; ", failures));
    }
    return results;
  }

  private SourceServer getServer(Set<Integer> shards) throws IOException {
    return servers.stream()
        .filter(server -> server.shards().containsAll(shards))
        .findFirst()
        .orElseThrow(
            () -> new IOException("no server of the source has all of the shards " + shards));
  }
}
