package dev.weir.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StagingPolicyTest {
  private static final int SEGMENT_BYTES = 64 << 20;

  @Test
  void isBusyOnlyAboveThreeTimesTheFleetRate() {
    var policy = new StagingPolicy(0);

    policy.startSegment(SEGMENT_BYTES, 1_800);
    assertThat(policy.isBusy()).as("37 MB/s").isFalse();
    policy.startSegment(SEGMENT_BYTES, 2_800);
    assertThat(policy.isBusy()).as("67 MB/s").isTrue();
  }
}
