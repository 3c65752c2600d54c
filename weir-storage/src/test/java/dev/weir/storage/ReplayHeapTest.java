package dev.weir.storage;

import static dev.weir.storage.StoreFixture.getKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.KeyState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A replay needs less heap than the log that it replays. */
class ReplayHeapTest extends StoreTestBase {
  private static final int KEY_COUNT = 64;

  /** Opens the store in the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    try (var fixture = new StoreFixture(Path.of(arguments[0]), 1)) {
      fixture.restart();
    }
  }

  /** Two lifetime classes share each segment, so that the values are staged. */
  private static KeyState createPut(int keyNumber, long sequence, long timeMs, int valueBytes) {
    long ttlMs = keyNumber % 2 == 0 ? 900_000 : 36_000_000;
    return Writes.createPut(
        Writes.createDot("writer", sequence), timeMs, timeMs + ttlMs, valueBytes);
  }

  @Test
  void replaysRefusedWritesThatExceedTheHeap() throws Exception {
    fixture.settings.put("storage.segment_kib", "16384");
    long nowMs = System.currentTimeMillis();
    fixture.writeKeys(0, KEY_COUNT, number -> createPut(number, 2, nowMs, 10));
    emptyCaches();
    for (int number = 0; number < KEY_COUNT; number++) {
      assertThat(
              fixture
                  .apply(getKey(number), createPut(number, 1, nowMs + 300_000, 1 << 20))
                  .status())
          .isEqualTo(ApplyResult.Status.SUPERSEDED);
    }
    fixture.close();

    Process replay =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                ReplayHeapTest.class.getName(),
                fixture.directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(replay.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(replay.waitFor()).as(output).isZero();
    fixture.restart();
    for (int number = 0; number < KEY_COUNT; number++) {
      assertThat(fixture.read(0, getKey(number)).versions())
          .isEqualTo(createPut(number, 2, nowMs, 10).versions());
    }
  }
}
