package dev.catchup.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class KeyTablePropertyTest {
  @Property(tries = 200, seed = "1")
  void behavesLikeHashMap(@ForAll long seed) {
    Random random = new Random(seed);
    // Few distinct high halves make long probe sequences, which wrap around the table's end.
    long[] highs = random.longs(1 + random.nextInt(300)).toArray();
    KeyTable table = new KeyTable(1);
    Map<Long, Long> expected = new HashMap<>();
    for (int step = 0; step < 3000; step++) {
      long low = 1L + random.nextInt(500);
      long high = highs[(int) low % highs.length];
      long slot = table.findSlot(high, low);
      assertThat(slot == KeyTable.NO_SLOT ? null : table.getColumn(slot, 0))
          .isEqualTo(expected.get(low));
      if (slot != KeyTable.NO_SLOT && random.nextBoolean()) {
        table.removeSlot(slot);
        expected.remove(low);
      } else {
        slot = table.findOrInsertSlot(high, low);
        table.setColumn(slot, 0, table.getColumn(slot, 0) + step);
        expected.merge(low, (long) step, Long::sum);
      }
    }
    Map<Long, Long> found = new HashMap<>();
    for (long slot = table.findNextSlot(0);
        slot != KeyTable.NO_SLOT;
        slot = table.findNextSlot(slot + 1)) {
      found.put(table.getKeyLow(slot), table.getColumn(slot, 0));
    }
    assertThat(found).isEqualTo(expected).hasSize((int) table.getSize());
  }
}
