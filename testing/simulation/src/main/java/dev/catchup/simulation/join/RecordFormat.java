package dev.catchup.simulation.join;

import dev.catchup.simulation.join.NestedLoopJoin.Fact;
import dev.catchup.simulation.join.NestedLoopJoin.Match;
import dev.catchup.simulation.store.Row;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinTree;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;

/**
 * Describes a joined record as a multiset of units, which the values of a {@link Row} number. A
 * unit is what an applier writes atomically: a stored row if the view has one for each element, and
 * otherwise one fact.
 */
final class RecordFormat {
  /** A unit's number, and the rows from which a parallel applier derives its worker. */
  record Unit(int number, List<Database.RowId> path) {}

  private final JoinTree tree;
  private final int rowsIndex;
  private final List<List<Fact>> units = new ArrayList<>();
  private final Map<List<Fact>, Integer> numbersByUnit = new HashMap<>();

  RecordFormat(JoinTree tree) {
    this.tree = tree;
    rowsIndex = tree.findRowsNode();
  }

  List<Unit> listUnits(Database database, int key) {
    List<Match> matches =
        NestedLoopJoin.listMatches(
            tree, (_, id, _) -> database.findRow(id), key, NestedLoopJoin.ALL_NODES);
    matches.removeIf(match -> tree.getNode(match.fact().nodeIndex()).fieldNames().isEmpty());
    List<Unit> found = new ArrayList<>();
    for (Match match : matches) {
      if (rowsIndex < 0) {
        found.add(new Unit(numberUnit(List.of(match.fact())), match.path()));
      } else if (match.fact().nodeIndex() == rowsIndex) {
        List<Fact> facts =
            matches.stream()
                .filter(
                    other ->
                        other.fact().rowElement() == NestedLoopJoin.NO_ELEMENT
                            || other.path().get(1).equals(match.path().get(1)))
                .map(Match::fact)
                .toList();
        found.add(new Unit(numberUnit(facts), match.path()));
      }
    }
    return found;
  }

  List<Integer> computeRecord(Database database, int key) {
    return listUnits(database, key).stream().map(Unit::number).sorted().toList();
  }

  /** Returns the number of a unit in which one fact has a value that the source never commits. */
  int corruptUnit(int number, RandomGenerator random) {
    List<Fact> facts = new ArrayList<>(units.get(number));
    int index = random.nextInt(facts.size());
    Fact fact = facts.get(index);
    List<Integer> values = new ArrayList<>(fact.values());
    if (!values.isEmpty()) {
      values.set(values.size() - 1, 99);
    }
    facts.set(index, new Fact(fact.nodeIndex(), fact.rowElement(), values));
    return numberUnit(facts);
  }

  /** Returns the number of a unit that has only a value which the source never commits. */
  int createForeignUnit(String fieldName) {
    int nodeIndex = 0;
    while (!tree.getNode(nodeIndex).fieldNames().contains(fieldName)) {
      nodeIndex++;
    }
    return numberUnit(List.of(new Fact(nodeIndex, NestedLoopJoin.NO_ELEMENT, List.of(99))));
  }

  /** Returns the facts of each stored row. */
  List<List<Fact>> listRows(List<Integer> record) {
    if (rowsIndex >= 0 || record.isEmpty()) {
      return record.stream().map(units::get).toList();
    }
    return List.of(record.stream().map(number -> units.get(number).getFirst()).toList());
  }

  /** Returns a stored row as a JSON object. */
  String formatRow(List<Fact> facts) {
    StringJoiner members = new StringJoiner(",", "{", "}");
    for (int nodeIndex = 0; nodeIndex < tree.nodes().size(); nodeIndex++) {
      int index = nodeIndex;
      JoinNode node = tree.getNode(index);
      List<List<Integer>> rows =
          facts.stream().filter(fact -> fact.nodeIndex() == index).map(Fact::values).toList();
      if (node.kind() == JoinNode.Kind.COUNT) {
        members.add("\"" + node.fieldNames().getFirst() + "\":" + rows.size());
      } else if (node.kind() == JoinNode.Kind.ELEMENTS) {
        members.add(
            "\"acl\":"
                + rows.stream()
                    .map(row -> "{\"principal\":" + row.get(0) + ",\"role\":" + row.get(1) + "}")
                    .toList());
      } else {
        for (int field = 0; field < node.fieldNames().size(); field++) {
          int fieldIndex = field;
          List<Integer> values = rows.stream().map(row -> row.get(fieldIndex)).toList();
          members.add(
              "\""
                  + node.fieldNames().get(field)
                  + "\":"
                  + (values.size() == 1 ? values.getFirst() : values));
        }
      }
    }
    return members.toString();
  }

  private int numberUnit(List<Fact> facts) {
    return numbersByUnit.computeIfAbsent(
        facts,
        _ -> {
          units.add(facts);
          return units.size() - 1;
        });
  }
}
