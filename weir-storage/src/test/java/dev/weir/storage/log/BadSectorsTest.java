package dev.weir.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BadSectorsTest {
  private static final long ADDRESS = 0;
  private static final int SEGMENT_ID = Addresses.getSegmentId(ADDRESS);
  private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);

  @Test
  void confirmationCoversOnlyEarlierWritesUntilItsDeadline() {
    var badSectors = new BadSectors(/* timeoutMs= */ 0);
    badSectors.recordFailure(ADDRESS);
    long syncedNanos = System.nanoTime() + 1;
    badSectors.confirmCopies(syncedNanos, syncedNanos + HOUR_NANOS);
    assertThat(badSectors.isLost(SEGMENT_ID)).isTrue();

    badSectors.recordWrite(SEGMENT_ID);
    assertThat(badSectors.isLost(SEGMENT_ID)).isFalse();

    badSectors.confirmCopies(syncedNanos + HOUR_NANOS, syncedNanos + HOUR_NANOS);
    assertThat(badSectors.isLost(SEGMENT_ID)).isTrue();

    badSectors.confirmCopies(syncedNanos + HOUR_NANOS, syncedNanos - HOUR_NANOS);
    assertThat(badSectors.isLost(SEGMENT_ID)).isFalse();
  }
}
