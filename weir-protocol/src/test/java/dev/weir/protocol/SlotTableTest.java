package dev.weir.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlotTableTest {
  private static SlotTable.Range createRange(int slot) {
    return new SlotTable.Range(
        slot,
        slot,
        IntStream.range(slot, slot + 3)
            .mapToObj(index -> InetSocketAddress.createUnresolved("host" + index % 1_000, 65_535))
            .toList());
  }

  @Test
  void largestRingSurvivesEncodingAndStaysSmall() {
    var table =
        new SlotTable(
            IntStream.range(0, Slots.SLOT_COUNT).mapToObj(SlotTableTest::createRange).toList());
    byte[] encoded = table.encode();
    assertThat(SlotTable.decode(encoded)).isEqualTo(table);
    assertThat(encoded.length).isLessThan(200_000);
  }
}
