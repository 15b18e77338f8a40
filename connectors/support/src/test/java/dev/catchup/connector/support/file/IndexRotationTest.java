package dev.catchup.connector.support.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IndexRotationTest implements IndexRotation.Store<IndexRotationTest.Index> {
  private static final String TABLE = "a table\nwith 100% odd characters";

  record Index(IndexRotation.IndexId id, boolean supportsLookups) implements IndexRotation.Index {
    @Override
    public String describeDamage() {
      return "the index misses a row";
    }
  }

  private final List<String> starts = new ArrayList<>();
  private IndexRotation<Index> rotation = new IndexRotation<>();
  private Set<String> tableNames = Set.of(TABLE);
  private Optional<IndexRotation.Slice> result = Optional.empty();

  @Test
  void repeatsFailedLookupEverLaterAndNamesItsIndex() throws IOException {
    for (int pass = 0; pass < 16; pass++) {
      rotation.runPass(this);
    }
    assertThat(starts).hasSize(5);
    assertThat(rotation.describeUncheckedIndexes()).contains("through i of");

    result = Optional.of(new IndexRotation.Slice(false, ""));
    for (int pass = 0; pass < 16; pass++) {
      rotation.runPass(this);
    }
    assertThat(rotation.describeUncheckedIndexes()).isEmpty();
  }

  @Test
  void keepsMissAcrossRestartAndWhileItsTableIsUnreadable() throws IOException {
    result = Optional.of(new IndexRotation.Slice(true, "32"));
    rotation.runPass(this);
    String progress = rotation.getProgress();

    rotation = new IndexRotation<>();
    rotation.restoreProgress(progress);
    tableNames = Set.of();
    rotation.runPass(this);
    assertThat(rotation.findDamage(TABLE)).contains("the index misses a row");

    tableNames = Set.of(TABLE);
    result = Optional.of(new IndexRotation.Slice(false, ""));
    starts.clear();
    rotation.runPass(this);
    assertThat(starts).startsWith("32");
    assertThat(rotation.findDamage(TABLE)).isEmpty();
  }

  @Override
  public Set<String> listTableNames() {
    return tableNames;
  }

  @Override
  public List<Index> listIndexes() {
    return tableNames.stream()
        .map(table -> new Index(new IndexRotation.IndexId(table, "i"), true))
        .toList();
  }

  @Override
  public Optional<IndexRotation.Slice> lookUpRows(Index index, String start) {
    starts.add(start);
    return result;
  }
}
