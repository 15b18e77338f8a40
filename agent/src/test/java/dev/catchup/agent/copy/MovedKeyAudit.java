package dev.catchup.agent.copy;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.support.Environment;
import dev.catchup.config.AgentConfig;
import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.audit.RoundContext;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.placement.CommitTime;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceShardCodec.ClockReading;
import dev.catchup.protocol.PlacementCodec;
import dev.catchup.protocol.v1.AuditRequest;
import dev.catchup.protocol.v1.DeleteListProto;
import dev.catchup.protocol.v1.DeleteRangeProto;
import dev.catchup.protocol.v1.KeyLookupRequest;
import dev.catchup.protocol.v1.KeyLookupResponse;
import dev.catchup.protocol.v1.ShardExtentProto;
import dev.catchup.protocol.v1.ShardLookupProto;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Audits one key that moves among the shards of a shared copy, in virtual time. Each shard has
 * another key at position 0, which the copy holds.
 */
final class MovedKeyAudit extends SourceAgentClient implements CopyReader, Environment {
  static final int SHARD_COUNT = 3;
  static final int DELETED = 0;
  static final KeyId KEY = new KeyId(-1, -1);

  final long[] watermarks = new long[SHARD_COUNT];
  final List<AuditSession> sessions = new ArrayList<>();
  int storedValue = DELETED;

  private final List<SourceShard> sources = new ArrayList<>();
  private final Map<Integer, AuditedShard> shards = new TreeMap<>();
  private final long[] heads = new long[SHARD_COUNT];
  private final OverwrittenVersions overwritten;
  private RecordPlacer placer;
  private int deliveredValue = -1;
  private long nowNanos;
  private long lastId;

  MovedKeyAudit(Path directory) {
    super(null);
    long chunkByteCount = ChangeHistory.computeChunkByteCount(1, 256);
    ChunkPool pool =
        new ChunkPool(
            () -> Optional.of(Arena.ofAuto().allocate(4 * chunkByteCount, Long.BYTES)),
            chunkByteCount);
    for (int number = 0; number < SHARD_COUNT; number++) {
      SourceShard source = new SourceShard("history", 0, 1, pool);
      source.appendEntry(0, new KeyId(1, number), new byte[1], computeFingerprints(1), 0);
      sources.add(source);
      sessions.add(
          new AuditSession(
              source,
              new ViewPolicy(0, Duration.ofSeconds(45)),
              AuditSession.createKeyLimit(1 << 20)));
      AuditedShard shard = TestShards.createShard(number, this);
      shard.setSourceAgents(List.of(AuditedShardTest.createAgent("source")));
      shard.setPolicy(new GapPolicy(true, false, Duration.ofSeconds(45), Duration.ofSeconds(1)));
      shards.put(number, shard);
    }
    overwritten = new OverwrittenVersions(new CheckpointDirectory(directory), "view", 1);
    restartPlacer();
  }

  /** Keeps only what a copy agent saves, and scans the copy again. */
  void restartPlacer() {
    placer = new RecordPlacer(shards, this, AuditRequest.getDefaultInstance(), false, overwritten);
    deliveredValue = -1;
  }

  void advanceTime(int seconds) {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
  }

  /** Returns the position of the new entry. */
  long appendEntry(int shard, int value) {
    advanceTime(1);
    sources
        .get(shard)
        .appendEntry(++heads[shard], KEY, new byte[1], computeFingerprints(value), nowNanos);
    return heads[shard];
  }

  void replicateEntry(int shard, int value) throws IOException {
    watermarks[shard] = appendEntry(shard, value);
    storedValue = value;
    runAudit(4);
  }

  void runAudit(int roundCount) throws IOException {
    for (int count = 0; count < roundCount; count++) {
      readCopy();
      runRounds();
    }
  }

  void readCopy() throws IOException {
    advanceTime(1);
    placer.readChanges(this);
  }

  void runRounds() {
    ReadTime time = new ReadTime(nowNanos, OptionalLong.empty());
    shards
        .values()
        .forEach(shard -> shard.openRound(time).ifPresent(round -> runRound(round, time)));
  }

  long getVerifiedPosition(int shard) {
    return shards.get(shard).getOutcome().getVerifiedPosition();
  }

  boolean hasGap() {
    return shards.values().stream()
        .anyMatch(shard -> shard.getOutcome().callTable(table -> table.hasGap(KEY, false)));
  }

  boolean hasFinding() {
    return shards.values().stream()
        .flatMap(shard -> shard.getOutcome().callTable(table -> table.findGap(KEY)).stream())
        .anyMatch(GapGroup::isConfirmed);
  }

  private void runRound(AuditedShard.Round round, ReadTime time) {
    int number = round.shard().getNumber();
    AuditSession session = sessions.get(number);
    SourceMessage reply =
        session.acceptSnapshot(
            round.snapshot(), new RoundContext(heads[number], 0, nowNanos, nowNanos, null));
    while (reply instanceof SourceMessage.Query query) {
      reply = session.acceptAnswer(round.shard().answerQuery(query, 100).orElseThrow());
    }
    if (reply instanceof SourceMessage.Renewal renewal) {
      round.shard().renewRound(renewal, time, "source");
    } else {
      round.shard().finishRound((SourceMessage.Evaluation) reply, time, "source");
    }
  }

  @Override
  KeyLookupResponse locateKeys(AgentConfig agent, KeyLookupRequest request, Duration timeout) {
    KeyLookupResponse.Builder response = KeyLookupResponse.newBuilder();
    for (ShardLookupProto lookup : request.getShardsList()) {
      int number = lookup.getShard();
      response.putExtents(
          number,
          ShardExtentProto.newBuilder().setHistoryId("history").setHistoryFloor(-1).build());
      if (lookup.hasDeleteRange()) {
        response.putDeletes(number, listDeletes(number, lookup.getDeleteRange()));
      }
      List<Long> words = new ArrayList<>(request.getCommonRecordsList());
      words.addAll(lookup.getRecordsList());
      long watermark = lookup.hasWatermark() ? lookup.getWatermark() : Positions.MAX;
      for (StoredRecord record : PlacementCodec.decodeRecords(words)) {
        KeyHolder.findHolder(
                number, sources.get(number), 0, record, watermark, new ClockReading(0, 0))
            .map(
                holder ->
                    request.getNeedsExactTimes()
                        ? holder.withTimes(this::findTime, record.fingerprint())
                        : holder)
            .ifPresent(
                holder -> response.addHolders(PlacementCodec.encodeHolder(record.key(), holder)));
      }
    }
    return response.build();
  }

  private CommitTime findTime(KeyHolder holder) {
    long millis = sources.get(holder.shard()).getCommitNanos(holder.position()) / 1_000_000;
    return new CommitTime(millis, millis);
  }

  private DeleteListProto listDeletes(int shard, DeleteRangeProto range) {
    long end = range.hasThroughPosition() ? range.getThroughPosition() : heads[shard];
    DeleteListProto.Builder list = DeleteListProto.newBuilder().setThroughPosition(end);
    ChangeHistory history = sources.get(shard).getHistory();
    for (long entry = range.getAfterPosition() + 1; entry <= end; entry++) {
      long fingerprint = history.getFingerprint(entry, 0);
      if (fingerprint == Fingerprints.ABSENT
          || fingerprint == history.getPreviousFingerprint(entry, 0)) {
        list.addKeys(KEY.high()).addKeys(KEY.low());
      }
    }
    return list.setIsIncomplete(range.getHistoryId().isEmpty()).build();
  }

  @Override
  public void readChanges(CopySink sink) {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      if (deliveredValue < 0) {
        sink.resetShard(shard);
        sink.putRecord(0, new KeyId(1, shard), Positions.NONE, computeRowHash(1));
      }
      sink.setWatermark(shard, watermarks[shard]);
    }
    if (storedValue != deliveredValue && storedValue == DELETED) {
      sink.deleteRecord(0, KEY);
    } else if (storedValue != deliveredValue) {
      sink.putRecord(0, KEY, Positions.NONE, computeRowHash(storedValue));
    }
    deliveredValue = storedValue;
  }

  @Override
  public ScrubStep scrubStorage(long maxByteCount) {
    return new ScrubStep(0, 0, true);
  }

  @Override
  public void listKeys(int shard, Consumer<byte[]> consumer) {}

  @Override
  public void close() {
    sources.forEach(SourceShard::releaseMemory);
  }

  @Override
  public long readNanos() {
    return nowNanos;
  }

  @Override
  public long readWallMillis() {
    return nowNanos / 1_000_000;
  }

  @Override
  public long generateId() {
    return ++lastId;
  }

  private static long computeRowHash(int value) {
    return value * 0x9E3779B97F4A7C15L;
  }

  private static long[] computeFingerprints(int value) {
    return value == DELETED
        ? null
        : new long[] {Fingerprints.computeRowTerm(computeRowHash(value))};
  }
}
