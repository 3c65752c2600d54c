package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class InFlightTableTest {
  @Property(seed = "1", tries = 100)
  void matchesAMapUnderOutOfOrderRemoval(@ForAll Random random) {
    InFlightTable table = new InFlightTable();
    TreeMap<Long, ClientOperation<?>> expected = new TreeMap<>();
    for (long index = 0; index < 1000; index++) {
      ClientOperation<?> operation =
          new ClientOperation<>(QueryCommand.create(Replies::getText, "PING"), 0, List.of());
      table.add(operation, -index);
      expected.put(index, operation);
      if (random.nextInt(5) > 0) {
        long removedIndex = expected.ceilingKey(random.nextLong(index + 1));
        expected.remove(removedIndex);
        table.remove(removedIndex);
      }
      assertThat(table.getOldestIndex())
          .isEqualTo(expected.isEmpty() ? index + 1 : expected.firstKey());
    }
    for (long index = -1; index <= 1000; index++) {
      assertThat(table.get(index)).isSameAs(expected.get(index));
    }
    expected.keySet().forEach(index -> assertThat(table.getSendNanos(index)).isEqualTo(-index));
  }
}
