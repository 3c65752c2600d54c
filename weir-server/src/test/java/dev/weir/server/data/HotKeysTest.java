package dev.weir.server.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.Key;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HotKeysTest {
  private long nowNanos;
  private final HotKeys hotKeys = new HotKeys(() -> nowNanos, new SplittableRandom(1));

  @Test
  void findsKeysThatRecurInACycleAmongDistinctKeys() {
    for (int index = 0; index < 500_000; index++) {
      hotKeys.recordWrite(
          createKey(index % 8 == 0 ? "hot" : index % 32 == 1 ? "warm" : "key" + index));
    }
    finishWindow();

    List<HotKeys.HotKey> keys = hotKeys.listKeys();
    assertThat(keys).extracting(key -> new String(key.key(), UTF_8)).startsWith("hot", "warm");
    assertThat(keys.get(0).writesPerSecond()).isBetween(0.75 * 6_250, 1.25 * 6_250);
  }

  @Test
  void countsFewRequestsExactlyAndForgetsThemAfterTwoWindows() {
    for (int index = 0; index < 30; index++) {
      hotKeys.recordRead(createKey("key"));
    }
    hotKeys.recordWrite(createKey("key"));
    finishWindow();
    assertThat(hotKeys.listKeys())
        .singleElement()
        .extracting(HotKeys.HotKey::writesPerSecond, HotKeys.HotKey::readsPerSecond)
        .containsExactly(0.1, 3.0);
    finishWindow();
    assertThat(hotKeys.listKeys()).isEmpty();
  }

  @Test
  void listsNoKeyOfUniformRequests() {
    for (int index = 0; index < 140_000; index++) {
      hotKeys.recordRead(createKey("key" + index % 20_000));
    }

    assertThat(hotKeys.listKeys()).isEmpty();
  }

  private void finishWindow() {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(HotKeys.WINDOW_MS);
    hotKeys.startWindow();
  }

  private static Key createKey(String text) {
    return new Key(text.getBytes(UTF_8));
  }
}
