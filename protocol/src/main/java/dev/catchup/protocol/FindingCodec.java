package dev.catchup.protocol;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.DetachedFindings;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.FindingKeys;
import dev.catchup.core.finding.FindingMetadata;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.finding.GroupDetails;
import dev.catchup.core.finding.KeyOrigin;
import dev.catchup.core.finding.OwnedKey;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.gap.SavedGroup;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Round;
import dev.catchup.core.report.SourceTable;
import dev.catchup.protocol.v1.DetachedFindingsProto;
import dev.catchup.protocol.v1.FindingKeysProto;
import dev.catchup.protocol.v1.FindingMetadataProto;
import dev.catchup.protocol.v1.FindingOfferProto;
import dev.catchup.protocol.v1.FindingProto;
import dev.catchup.protocol.v1.GroupDetailsProto;
import dev.catchup.protocol.v1.NoteProto;
import dev.catchup.protocol.v1.OwnedKeyProto;
import dev.catchup.protocol.v1.RoundProto;
import dev.catchup.protocol.v1.SavedGroupProto;
import dev.catchup.protocol.v1.SavedGroupsProto;
import dev.catchup.protocol.v1.SourceTableProto;
import dev.catchup.protocol.v1.ViewShardProto;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.ShardId;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Converts findings and their keys to and from protobuf messages. Decoding throws {@link
 * IllegalArgumentException} for an unknown kind or status.
 */
public final class FindingCodec {
  private FindingCodec() {}

  public static FindingProto encodeFinding(Finding finding) {
    return FindingProto.newBuilder()
        .setId(finding.id())
        .setViewShard(encodeViewShard(finding.viewShard()))
        .setHistoryId(finding.historyId())
        .setRound(encodeRound(finding.round()))
        .setGroup(ReportCodec.encodeGapGroup(finding.group()))
        .setKeys(encodeKeys(finding.keys()))
        .setFirstSeenMillis(finding.firstSeenMillis())
        .build();
  }

  public static Finding decodeFinding(FindingProto proto) {
    return new Finding(
        proto.getId(),
        decodeViewShard(proto.getViewShard()),
        proto.getHistoryId(),
        decodeRound(proto.getRound()),
        ReportCodec.decodeGapGroup(proto.getGroup()),
        decodeKeys(proto.getKeys()),
        proto.getFirstSeenMillis());
  }

  public static FindingOfferProto encodeOffer(ViewShard viewShard, FindingOffer offer) {
    return FindingOfferProto.newBuilder()
        .setViewShard(encodeViewShard(viewShard))
        .addAllFindings(Lists.transform(offer.findings(), FindingCodec::encodeFinding))
        .setKeyRevision(offer.keyRevision())
        .putAllMetadataByGroupId(
            Maps.transformValues(offer.metadataByGroupId(), FindingCodec::encodeMetadata))
        .setMetadataRevision(offer.metadataRevision())
        .build();
  }

  public static FindingOffer decodeOffer(FindingOfferProto proto) {
    return new FindingOffer(
        List.copyOf(Lists.transform(proto.getFindingsList(), FindingCodec::decodeFinding)),
        proto.getKeyRevision(),
        new LinkedHashMap<>(
            Maps.transformValues(proto.getMetadataByGroupIdMap(), FindingCodec::decodeMetadata)),
        proto.getMetadataRevision());
  }

  public static DetachedFindingsProto encodeDetached(DetachedFindings detached) {
    DetachedFindingsProto.Builder proto =
        DetachedFindingsProto.newBuilder().addAllGroupIds(detached.groupIds());
    for (RetainedFinding retained : detached.changed()) {
      proto
          .addChangedBuilder()
          .setFinding(encodeFinding(retained.finding()))
          .addAllNotes(encodeNotes(retained.notes()));
    }
    return proto.build();
  }

  public static DetachedFindings decodeDetached(DetachedFindingsProto proto) {
    return new DetachedFindings(
        proto.getGroupIdsList(),
        proto.getChangedList().stream()
            .map(
                retained ->
                    new RetainedFinding(
                        decodeFinding(retained.getFinding()), decodeNotes(retained.getNotesList())))
            .toList());
  }

  public static SavedGroupsProto encodeSavedGroups(List<SavedGroup> groups) {
    SavedGroupsProto.Builder proto = SavedGroupsProto.newBuilder();
    for (SavedGroup group : groups) {
      SavedGroupProto.Builder saved =
          proto
              .addGroupsBuilder()
              .setId(group.id())
              .setAddedCount(group.addedCount())
              .setHolderId(group.holderId())
              .setTable(encodeTable(group.table()))
              .setWasWidened(group.wasWidened())
              .setIsConfirmedByTimeout(group.isConfirmedByTimeout());
      if (group.unlisted() != null) {
        saved.setUnlisted(ReportCodec.encodeGapGroup(group.unlisted()));
      }
      if (group.metadata() != null) {
        saved.setMetadata(encodeMetadata(group.metadata()));
      }
    }
    return proto.build();
  }

  public static List<SavedGroup> decodeSavedGroups(SavedGroupsProto proto) {
    return proto.getGroupsList().stream()
        .map(
            group ->
                new SavedGroup(
                    group.getId(),
                    group.getAddedCount(),
                    group.getHolderId(),
                    group.hasUnlisted() ? ReportCodec.decodeGapGroup(group.getUnlisted()) : null,
                    decodeTable(group.getTable()),
                    group.getWasWidened(),
                    group.getIsConfirmedByTimeout(),
                    group.hasMetadata() ? decodeMetadata(group.getMetadata()) : null))
        .toList();
  }

  public static List<NoteProto> encodeNotes(List<Annotation.Note> notes) {
    return notes.stream()
        .map(
            note ->
                NoteProto.newBuilder()
                    .setTimeMillis(note.timeMillis())
                    .setAuthor(note.author())
                    .setText(note.text())
                    .build())
        .toList();
  }

  public static List<Annotation.Note> decodeNotes(List<NoteProto> notes) {
    return notes.stream()
        .map(note -> new Annotation.Note(note.getTimeMillis(), note.getAuthor(), note.getText()))
        .toList();
  }

  public static ViewShardProto encodeViewShard(ViewShard viewShard) {
    return ViewShardProto.newBuilder()
        .setView(viewShard.view())
        .setTable(viewShard.shard().table())
        .setShard(viewShard.shard().number())
        .build();
  }

  /** Interns the view, so that a comparison of keys reads a string that is in the CPU cache. */
  public static ViewShard decodeViewShard(ViewShardProto proto) {
    return new ViewShard(
        proto.getView().intern(), new ShardId(proto.getTable().intern(), proto.getShard()));
  }

  public static RoundProto encodeRound(Round round) {
    return RoundProto.newBuilder().setTableId(round.tableId()).setNumber(round.number()).build();
  }

  public static Round decodeRound(RoundProto proto) {
    return new Round(proto.getTableId(), proto.getNumber());
  }

  public static List<Long> encodeKeyIds(List<KeyId> keys) {
    return DigestCodec.encodeKeys(keys);
  }

  public static List<KeyId> decodeKeyIds(List<Long> halves) {
    return DigestCodec.decodeKeys(halves);
  }

  static GroupDetailsProto encodeDetails(GroupDetails details) {
    GroupDetailsProto.Builder proto =
        GroupDetailsProto.newBuilder().setKeys(encodeKeys(details.keys()));
    if (details.metadata() != null) {
      proto.setMetadata(encodeMetadata(details.metadata()));
    }
    return proto.build();
  }

  static GroupDetails decodeDetails(GroupDetailsProto proto) {
    return new GroupDetails(
        decodeKeys(proto.getKeys()),
        proto.hasMetadata() ? decodeMetadata(proto.getMetadata()) : null);
  }

  static SourceTableProto encodeTable(SourceTable table) {
    return SourceTableProto.newBuilder()
        .setName(table.name())
        .setKeyColumnsId(table.keyColumnsId())
        .setOptionsId(table.optionsId())
        .build();
  }

  static SourceTable decodeTable(SourceTableProto proto) {
    return new SourceTable(proto.getName(), proto.getKeyColumnsId(), proto.getOptionsId());
  }

  private static FindingKeysProto encodeKeys(FindingKeys keys) {
    FindingKeysProto.Builder proto =
        FindingKeysProto.newBuilder()
            .setKeySpaceId(keys.origin().keySpaceId())
            .setProjectionId(keys.origin().projectionId())
            .setTable(encodeTable(keys.origin().table()))
            .setConfigurationId(keys.origin().configurationId())
            .setUnlistedPosition(keys.unlistedPosition())
            .setHolderId(keys.holderId())
            .setDigest(keys.digest())
            .setWasWidened(keys.wasWidened())
            .setIsConfirmedByTimeout(keys.isConfirmedByTimeout())
            .setHasUnverifiedKey(keys.hasUnverifiedKey());
    for (OwnedKey key : keys.listed()) {
      proto.addListed(
          OwnedKeyProto.newBuilder()
              .setKey(ReportCodec.encodeGapKey(key.key()))
              .setFingerprint(key.fingerprint()));
    }
    return proto.build();
  }

  private static FindingKeys decodeKeys(FindingKeysProto proto) {
    return new FindingKeys(
        new KeyOrigin(
            proto.getKeySpaceId(),
            proto.getProjectionId(),
            decodeTable(proto.getTable()),
            proto.getConfigurationId()),
        proto.getListedList().stream()
            .map(key -> new OwnedKey(ReportCodec.decodeGapKey(key.getKey()), key.getFingerprint()))
            .toList(),
        proto.getUnlistedPosition(),
        proto.getHolderId(),
        proto.getDigest(),
        proto.getWasWidened(),
        proto.getIsConfirmedByTimeout(),
        proto.getHasUnverifiedKey());
  }

  private static FindingMetadataProto encodeMetadata(FindingMetadata metadata) {
    return FindingMetadataProto.newBuilder()
        .setId(metadata.id())
        .setFirstSeenMillis(metadata.firstSeenMillis())
        .addAllNotes(encodeNotes(metadata.notes()))
        .build();
  }

  private static FindingMetadata decodeMetadata(FindingMetadataProto proto) {
    return new FindingMetadata(
        proto.getId(), proto.getFirstSeenMillis(), decodeNotes(proto.getNotesList()));
  }
}
