package dev.catchup.agent.source;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.protobuf.ByteString;
import dev.catchup.agent.support.UnaryCalls;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ViewConfig;
import dev.catchup.config.store.ServerGroup;
import dev.catchup.core.explain.RecordLocator;
import dev.catchup.core.explain.SourceRecord;
import dev.catchup.core.explain.SourceState;
import dev.catchup.projection.DocumentProjector;
import dev.catchup.projection.Projection;
import dev.catchup.projection.value.InvalidValueException;
import dev.catchup.protocol.FieldsCodec;
import dev.catchup.protocol.ShardCodec;
import dev.catchup.protocol.v1.CommitBoundsRequest;
import dev.catchup.protocol.v1.CommitBoundsResponse;
import dev.catchup.protocol.v1.KeyForm;
import dev.catchup.protocol.v1.NormalizeKeyRequest;
import dev.catchup.protocol.v1.NormalizeKeyResponse;
import dev.catchup.protocol.v1.ReadFieldsRequest;
import dev.catchup.protocol.v1.ReadFieldsResponse;
import dev.catchup.protocol.v1.SourceRecordServiceGrpc;
import dev.catchup.protocol.v1.SplitKeysRequest;
import dev.catchup.protocol.v1.SplitKeysResponse;
import dev.catchup.spi.InvalidKeyException;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.Secrets;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CommitProbe;
import dev.catchup.spi.source.DocumentLookup;
import dev.catchup.spi.source.ShardCommitProbe;
import dev.catchup.spi.source.Source;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads single records from the source store for operators, a few at a time. */
public final class SourceRecordEndpoint
    extends SourceRecordServiceGrpc.SourceRecordServiceImplBase {
  private record Version(ShardId shard, String historyId, ByteString key, long position) {}

  private interface StoreCall<T> {
    T callStore(ServerGroup servers) throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(SourceRecordEndpoint.class);

  /** Each call may open a connection to the store. */
  private static final int MAX_CALL_COUNT = 2;

  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(3);
  private static final long MAX_CACHED_BYTE_COUNT = 64 << 20;
  private static final int ENTRY_BYTE_COUNT = 256;

  private final SourceRole role;
  private final Semaphore permits = new Semaphore(MAX_CALL_COUNT, true);

  /** One explanation asks for the same document once for each view. */
  private final Cache<Version, Optional<byte[]>> documents =
      CacheBuilder.newBuilder()
          .expireAfterWrite(Duration.ofSeconds(2))
          .maximumWeight(MAX_CACHED_BYTE_COUNT)
          .<Version, Optional<byte[]>>weigher(
              (_, document) -> ENTRY_BYTE_COUNT + document.map(bytes -> bytes.length).orElse(0))
          .build();

  private volatile ClusterConfig cluster;

  public SourceRecordEndpoint(SourceRole role, ClusterConfig cluster) {
    this.role = role;
    this.cluster = cluster;
  }

  public void applyConfig(ClusterConfig newCluster) {
    cluster = newCluster;
  }

  @Override
  public void readExpectedFields(
      ReadFieldsRequest request, StreamObserver<ReadFieldsResponse> observer) {
    UnaryCalls.completeCall(
        observer,
        () -> {
          try {
            return projectRecord(request, cluster);
          } catch (InvalidValueException e) {
            return FieldsCodec.encodeProblem("the source's record is invalid: " + e.getMessage());
          } catch (IOException e) {
            return FieldsCodec.encodeProblem("cannot read the source's record: " + e.getMessage());
          }
        });
  }

  @Override
  public void normalizeKey(
      NormalizeKeyRequest request, StreamObserver<NormalizeKeyResponse> observer) {
    UnaryCalls.completeCall(
        observer,
        () -> {
          NormalizeKeyResponse.Builder response = NormalizeKeyResponse.newBuilder();
          try {
            Set<ShardId> shards = Set.copyOf(ShardCodec.decodeShards(request.getShardsList()));

            Map<ByteString, KeyForm.Builder> forms = new HashMap<>();
            limitCall(servers -> servers.normalizeKey(shards, request.getTypedKey()))
                .forEach(
                    (shard, key) ->
                        forms
                            .computeIfAbsent(
                                ByteString.copyFrom(key),
                                bytes -> response.addFormsBuilder().setKey(bytes))
                            .addShards(shard.toString()));
            return response.build();
          } catch (InvalidKeyException e) {
            return response.setRejection(String.valueOf(e.getMessage())).build();
          } catch (IOException e) {
            throw UnaryCalls.createUnavailableError(String.valueOf(e.getMessage()));
          }
        });
  }

  @Override
  public void splitKeys(SplitKeysRequest request, StreamObserver<SplitKeysResponse> observer) {
    UnaryCalls.completeCall(
        observer,
        () -> {
          SplitKeysResponse.Builder response = SplitKeysResponse.newBuilder();
          try {
            for (Map<String, String> columns :
                limitCall(
                    servers ->
                        servers.splitKeys(
                            new ShardId(request.getTable(), request.getShard()),
                            request.getKeysList()))) {
              response
                  .addKeysBuilder()
                  .addAllNames(columns.keySet())
                  .addAllValues(columns.values());
            }
          } catch (IOException e) {
            throw UnaryCalls.createUnavailableError(
                Secrets.redactSecrets(String.valueOf(e.getMessage())));
          }
          return response.build();
        });
  }

  @Override
  public void readCommitBounds(
      CommitBoundsRequest request, StreamObserver<CommitBoundsResponse> observer) {
    UnaryCalls.completeCall(
        observer,
        () -> {
          CommitBoundsResponse.Builder response = CommitBoundsResponse.newBuilder();
          for (var entry : groupShards(Set.copyOf(request.getShardsList())).entrySet()) {
            try {
              addCommitBounds(entry.getKey(), entry.getValue(), response);
            } catch (IOException e) {
              LOGGER.info(
                  "Cannot read the commits of shards {}: {}",
                  entry.getValue().stream().map(ShardId::number).distinct().toList(),
                  e.getMessage());
            }
          }
          return response.build();
        });
  }

  private void addCommitBounds(
      Source source, Set<ShardId> shards, CommitBoundsResponse.Builder response)
      throws IOException, InterruptedException {
    if (source instanceof CommitProbe probe) {
      long bound = limitCall(_ -> probe.readCommitBound());
      shards.forEach(shard -> response.putBoundsByShard(shard.number(), bound));
    } else if (source instanceof ShardCommitProbe probe) {
      limitCall(_ -> probe.readCommitBounds(shards))
          .forEach(
              (shard, bound) ->
                  response
                      .addTableBoundsBuilder()
                      .setTable(shard.table())
                      .setShard(shard.number())
                      .setBound(bound));
    }
  }

  /** Groups the shards with {@code numbers} that this agent follows by their server. */
  private Map<Source, Set<ShardId>> groupShards(Set<Integer> numbers) {
    Map<Source, Set<ShardId>> shardsBySource = new HashMap<>();
    SourceReplica replica = role.findReplica();
    if (replica != null) {
      for (ShardId shard : replica.getShards().keySet()) {
        if (numbers.contains(shard.number())) {
          shardsBySource.computeIfAbsent(replica.getSource(shard), _ -> new HashSet<>()).add(shard);
        }
      }
    }
    return shardsBySource;
  }

  private ReadFieldsResponse projectRecord(ReadFieldsRequest request, ClusterConfig config)
      throws IOException {
    Projection projection =
        config
            .findView(request.getView())
            .map(ViewConfig::projection)
            .orElseThrow(() -> new IOException("the source agent does not have the view"));
    SourceRecord record = locateRecord(request);
    List<RowFields> rows = List.of();
    if (record.state() == SourceState.LIVE) {
      Version version =
          new Version(record.shard(), record.historyId(), request.getKey(), record.position());
      rows =
          new DocumentProjector(List.of(projection), config.hashSeed())
              .projectFields(0, readDocument(version));
    }
    return FieldsCodec.encodeRows(rows, projection.computeFingerprint(config.hashSeed()));
  }

  private SourceRecord locateRecord(ReadFieldsRequest request) throws IOException {
    SourceReplica replica = role.findReplica();
    ShardHandle shard =
        replica == null
            ? null
            : replica.findShard(new ShardId(request.getTable(), request.getShard()));
    if (replica == null || shard == null) {
      throw new IOException("the source agent does not follow the shard");
    }
    KeyId key = replica.hashKey(request.getKey().toByteArray());
    return shard
        .call(
            state ->
                state
                    .findResumePoint()
                    .map(_ -> new RecordLocator(shard.getId(), state.getRecords()).locateKey(key)))
        .orElseThrow(() -> new IOException("the source agent has not read the shard yet"));
  }

  private byte[] readDocument(Version version) throws IOException {
    SourceReplica replica = role.findReplica();
    // The form of a document can depend on what the shard's reader has seen.
    StoreCall<Optional<byte[]>> call =
        servers -> {
          Source source =
              replica == null
                  ? servers.getSource(version.shard().number())
                  : replica.getSource(version.shard());
          if (source instanceof DocumentLookup lookup) {
            return lookup.readDocument(
                version.shard(), version.key().toByteArray(), version.position());
          }
          throw new IOException("the source's connector cannot read single records");
        };
    try {
      return documents
          .get(version, () -> limitCall(call))
          .orElseThrow(() -> new IOException("the store no longer has this version"));
    } catch (ExecutionException | UncheckedExecutionException e) {
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  private <T> T limitCall(StoreCall<T> call) throws IOException, InterruptedException {
    if (!permits.tryAcquire(QUEUE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      throw new IOException("too many reads of single records are in progress");
    }
    try {
      if (Context.current().isCancelled()) {
        throw new IOException("the call was cancelled");
      }
      return call.callStore(cluster.source().getServerGroup());
    } finally {
      permits.release();
    }
  }
}
