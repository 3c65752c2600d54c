package dev.weir.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.bench.history.KeyKind;
import dev.weir.bench.history.KeySpace;
import dev.weir.protocol.Slots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySpaceTest {
  private final BenchConfig config = new BenchConfig();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachVehicleBelongsToOneWorker(boolean shardBySlot) {
    config.vehicleCount = 1000;
    config.generatorCount = 4;
    config.threadCount = 2;
    config.shardBySlot = shardBySlot;
    List<String> writers = new ArrayList<>();
    for (int worker = 0; worker < 8; worker++) {
      config.generatorIndex = worker / 2;
      KeySpace keySpace = config.createKeySpace("test", worker % 2);
      for (int index = 0; index < keySpace.getVehicleCount(); index++) {
        writers.add(keySpace.getWriter(index));
        int slot = Slots.getSlot(keySpace.getKey(KeyKind.HISTORY, index, 42));
        assertThat(keySpace.getSlot(index)).isEqualTo(slot);
        if (shardBySlot) {
          assertThat(slot / 4096).isEqualTo(config.generatorIndex);
        }
      }
    }
    assertThat(writers).hasSize(1000).doesNotHaveDuplicates();
  }

  @Test
  void consecutiveValuesAreIncompressible() throws IOException {
    KeySpace keySpace = config.createKeySpace("test", 0);
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (DeflaterOutputStream deflater = new DeflaterOutputStream(compressed)) {
      for (int index = 0; index < 100; index++) {
        deflater.write(keySpace.createValue(0, keySpace.getKey(KeyKind.LATEST, 0, index), index));
      }
    }
    assertThat(compressed.size()).isGreaterThan(99 * config.valueSize);
  }
}
