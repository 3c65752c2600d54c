package dev.weir.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SegmentTableTest {
  private static final int SEGMENT_ID = 2;
  private static final long SMALL_ADDRESS = Addresses.of(SEGMENT_ID, 1024);
  private static final long LARGE_ADDRESS = SMALL_ADDRESS + 40;

  private final SegmentTable table = new SegmentTable(1 << 20);

  SegmentTableTest() {
    table.openSegment(SEGMENT_ID);
    table.addValue(SMALL_ADDRESS, 40, Long.MAX_VALUE, Long.MAX_VALUE);
    table.addValue(LARGE_ADDRESS, 1000, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  @Test
  void deadLargeFrameDoesNotHideSmallFrameInItsGranule() {
    table.removeValue(LARGE_ADDRESS, 1000);

    assertThat(table.copyDeadFrames(SEGMENT_ID).isDead(LARGE_ADDRESS, 1000)).isTrue();
    assertThat(table.copyDeadFrames(SEGMENT_ID).isDead(SMALL_ADDRESS, 40)).isFalse();
  }

  @Test
  void deadSmallFrameDoesNotHideLargeFrameInItsGranule() {
    table.removeValue(SMALL_ADDRESS, 40);

    assertThat(table.copyDeadFrames(SEGMENT_ID).isDead(LARGE_ADDRESS, 1000)).isFalse();
  }

  @Test
  void frameThatIsReferencedAgainIsLive() {
    table.removeValue(LARGE_ADDRESS, 1000);
    table.addValue(LARGE_ADDRESS, 1000, Long.MAX_VALUE, Long.MAX_VALUE);

    assertThat(table.copyDeadFrames(SEGMENT_ID).isDead(LARGE_ADDRESS, 1000)).isFalse();
  }
}
