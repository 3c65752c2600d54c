package dev.weir.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskReadQueueTest {
  private long nowNanos;
  private final DiskReadQueue queue = new DiskReadQueue(1_000, () -> nowNanos);
  private final List<String> events = new ArrayList<>();

  private void addRead(String name) {
    queue.addRead(() -> events.add(name), () -> events.add("dropped-" + name));
  }

  @ParameterizedTest
  @CsvSource({"500, a b c", "501, c b a", "999, c b a", "1000, dropped-a b c"})
  void orderDependsOnWaitOfOldestRead(long waitNanos, String expectedEvents) {
    addRead("a");
    nowNanos = waitNanos;
    addRead("b");
    addRead("c");

    for (int count = 0; count < 3; count++) {
      queue.takeNext().run();
    }

    assertThat(String.join(" ", events)).isEqualTo(expectedEvents);
  }
}
