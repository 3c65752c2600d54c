package dev.weir.bench.history;

import static dev.weir.bench.history.AcknowledgedWriteCursor.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AcknowledgedWriteCursorTest {
  @Test
  void yieldsBetweenRareMatchesAndSkipsNone() {
    var log = new WriteLog(0);
    for (int vehicleIndex = 0; vehicleIndex < 100_000; vehicleIndex++) {
      KeyKind kind = vehicleIndex % 10_000 == 0 ? KeyKind.SHARED : KeyKind.HISTORY;
      log.updateEntry(log.append(kind, vehicleIndex, 0), WriteLog.ACKNOWLEDGED, 0);
    }
    var cursor = new AcknowledgedWriteCursor(log, log.getSize(), 1, 1, KeyKind.SHARED::equals);

    List<Long> matchCounts = new ArrayList<>();
    while (!cursor.isExhausted()) {
      matchCounts.add(LongStream.generate(cursor::findNext).takeWhile(i -> i != NONE).count());
    }

    assertThat(matchCounts).startsWith(2L, 2L, 2L, 2L, 2L);
  }
}
