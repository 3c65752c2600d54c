package dev.weir.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotsTest {
  /** The expected slots are CRC16/XMODEM from Python's binascii.crc_hqx, modulo 16,384. */
  @ParameterizedTest
  @CsvSource({
    "123456789, 12739",
    "foo, 12182",
    "é車, 16334",
    "{foo}.bar, 12182",
    "foo{}{bar}, 8363",
    "foo{{bar}}zap, 4015",
    "foo{bar}{zap}, 5061",
    "}foo{, 8453"
  })
  void matchesReferenceSlots(String key, int expectedSlot) {
    assertThat(Slots.getSlot(key.getBytes(UTF_8))).isEqualTo(expectedSlot);
  }

  @ParameterizedTest
  @CsvSource({
    "foo, 1, 0",
    "foo, 20, 14",
    "é車, 20, 19",
    "foo{{bar}}zap, 20, 4",
    "foo, 16384, 12182"
  })
  void dividesTheSlotsIntoConsecutiveShards(String key, int shardCount, int expectedIndex) {
    assertThat(Slots.getShardIndex(key.getBytes(UTF_8), shardCount)).isEqualTo(expectedIndex);
  }

  @Test
  void refusesAShardCountOfZero() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Slots.getShardIndex(new byte[1], 0))
        .withMessageContaining("shardCount=0");
  }

  @Property(seed = "1")
  void ignoresTextAfterHashTag(@ForAll String suffix) {
    assertThat(Slots.getSlot(("a{tag}" + suffix).getBytes(UTF_8)))
        .isEqualTo(Slots.getSlot("tag".getBytes(UTF_8)));
  }
}
