package dev.catchup.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.digest.Fingerprints;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  /**
   * Each holder is {@code STATE TIME MATCH_TIME}, and its shard is its index. A time is a number,
   * {@code <N} for an upper bound, {@code ?} in a table, or {@code -} if no version matches the
   * copy. The state {@code late} is a delete above the watermark.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      row is in both tables            | live ? ?, live ? ?     | [0, 1] | []  | []
      row has moved                    | gone ? ?, live ? ?     | [1]    | []  | []
      copy is behind the move          | gone ? ?, live ? -     | [0]    | []  | []
      tables differ                    | live ? -, live ? ?     | [1]    | []  | [0]
      copy is corrupt                  | gone ? -, live ? -     | [1]    | []  | []
      key is rewritten                 | live <5 -, live 9 9    | [1]    | [0] | []
      key is rewritten unchanged       | live 5 5, live 9 9     | [1]    | [0] | []
      copy is behind the rewrite       | live <5 <5, live 9 -   | [0]    | []  | []
      key is deleted in new partition  | live 5 -, gone 9 9     | [1]    | [0] | []
      old partition is written last    | live 9 -, live 5 5     | [1]    | []  | []
      copy is behind a third write     | live 7 -, live 9 5     | [1]    | []  | []
      order is forgotten               | live <5 -, live <9 <9  | [1]    | []  | [0]
      order of a delete is forgotten   | live <5 -, gone <9 <9  | [1]    | []  | [0]
      moved delete is skipped          | live 5 5, gone 9 -     | [1]    | [0] | []
      copy is behind the moved delete  | live 5 5, late 9 -     | [0]    | []  | []
      delete precedes the held version | live 9 9, gone 5 -     | [0]    | []  | []
      delete may be skipped            | live <5 <5, gone <9 -  | [0]    | []  | [0]
      times are equal                  | live 5 -, live 5 5     | [1]    | []  | [0]
      """)
  void placesRecord(
      String name,
      String holderTexts,
      String expectedShards,
      String expectedOverwritten,
      String expectedUndecided) {
    List<KeyHolder> holders = new ArrayList<>();
    for (String text : holderTexts.split(", ", -1)) {
      String[] words = text.split(" ", -1);
      holders.add(
          new KeyHolder(
              holders.size(),
              words[0].equals("late") ? 1 : 0,
              words[0].equals("live") ? 1 : 0,
              parseTime(words[1]),
              words[2].equals("-") ? null : parseTime(words[2])));
    }

    Placement placement = Placement.placeRecord(holders, holder -> holder.position() == 0);

    assertThat(placement.shards()).hasToString(expectedShards);
    assertThat(placement.overwritten().stream().map(KeyHolder::shard).toList())
        .hasToString(expectedOverwritten);
    assertThat(placement.undecided().stream().map(KeyHolder::shard).toList())
        .hasToString(expectedUndecided);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void showsOnlyUnexplainedRecordToLaterUndecodableVersion(
      boolean matchesOldVersion, int expectedShard) {
    List<KeyHolder> holders =
        List.of(
            new KeyHolder(0, 0, 1, parseTime("5"), matchesOldVersion ? parseTime("5") : null),
            new KeyHolder(1, 0, Fingerprints.UNDECODABLE, parseTime("9"), null));

    Placement placement =
        Placement.placeRecord(Placement.matchUndecodableVersions(holders), _ -> true);

    assertThat(placement.shards()).containsExactly(expectedShard);
  }

  @Test
  void keepsRecordInShardOfItsFindingUntilDeleteIsApplied() {
    KeyHolder live = new KeyHolder(0, 1, 7, parseTime("1"), null);
    CommitTime deleteTime = parseTime("2");
    List<KeyHolder> skipped =
        List.of(live, new KeyHolder(1, 1, Fingerprints.ABSENT, deleteTime, null));
    List<KeyHolder> applied =
        List.of(live, new KeyHolder(1, 1, Fingerprints.ABSENT, deleteTime, deleteTime));

    assertThat(Placement.placeRecord(skipped, _ -> true).retainFindings(skipped, List.of(0)))
        .isEqualTo(new Placement(List.of(1, 0), List.of(), List.of()));
    assertThat(
            Placement.placeRecord(applied, _ -> true)
                .retainFindings(applied, List.of(0))
                .overwritten())
        .containsExactly(live);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, false"})
  void keepsRecordInShardOfSkippedDeleteUntilLaterInsertIsApplied(
      String matchTime, boolean isKept) {
    List<KeyHolder> holders =
        List.of(
            new KeyHolder(0, 2, 7, parseTime("3"), parseTime(matchTime)),
            new KeyHolder(1, 1, Fingerprints.ABSENT, parseTime("2"), null));

    Placement placement =
        Placement.placeRecord(holders, _ -> true).retainFindings(holders, List.of(1));

    assertThat(placement.shards()).isEqualTo(isKept ? List.of(0, 1) : List.of(0));
  }

  private static CommitTime parseTime(String text) {
    if (text.equals("?")) {
      return CommitTime.UNORDERED;
    }
    long millis = Long.parseLong(text.replace("<", ""));
    return new CommitTime(text.startsWith("<") ? Long.MIN_VALUE : millis, millis);
  }
}
