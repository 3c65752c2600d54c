package dev.weir.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExpiryTimeTest {
  private static final long EXPIRY_MS = 1_700_000_060_000L;

  @Test
  void fileOfAnOlderFormatExpiresAfterItsRemainingTimeWithoutAHorizon() {
    ExpiryRange range =
        ExpiryRange.ofExpiryTimes(EXPIRY_MS, EXPIRY_MS)
            .markStoredBefore(createTime(0, 1_000))
            .markStoredBefore(createTime(EXPIRY_MS - 60_000, 5_000));

    assertThat(createTime(2 * EXPIRY_MS, 64_999).hasExpired(range)).isFalse();
    assertThat(createTime(EXPIRY_MS, 65_000).hasExpired(range)).isTrue();
  }

  @Test
  void lostUptimeRestartsTheAge() {
    ExpiryRange range =
        new ExpiryRange(1, 1, EXPIRY_MS, EXPIRY_MS, 60_000, 9_000_000)
            .markStoredBefore(createTime(EXPIRY_MS, 0));

    assertThat(createTime(EXPIRY_MS, 59_999).hasExpired(range)).isFalse();
    assertThat(createTime(EXPIRY_MS, 60_000).hasExpired(range)).isTrue();
  }

  private static ExpiryTime createTime(long stampMs, long uptimeMs) {
    return new ExpiryTime(EXPIRY_MS, stampMs, uptimeMs, ExpiryTime.NONE.ages());
  }
}
