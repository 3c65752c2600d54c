package dev.weir.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HotFrameCacheTest {
  private final HotFrameCache cache = new HotFrameCache(2500);
  private final byte[] frame = new byte[1000];

  private void readTwice(long location) {
    cache.recordDiskRead(location, frame);
    assertThat(cache.findFrame(location)).isNull();
    cache.recordDiskRead(location, frame);
  }

  @Test
  void admitsOnTheSecondReadAndEvictsTheLeastRecentlyUsed() {
    readTwice(1);
    readTwice(2);
    assertThat(cache.findFrame(1)).isSameAs(frame);
    readTwice(3);
    assertThat(cache.findFrame(2)).isNull();
    assertThat(cache.findFrame(1)).isSameAs(frame);
  }
}
