package dev.weir.sim.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.feed.ChangeCursor;
import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import dev.weir.protocol.ErrorCode;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The expiry time of a feed entry must be the time from which reads hide its value. */
class FeedExpiryTest {
  private static final String KEY = "vehicle";
  private static final long TTL_SECONDS = 120;
  private static final Duration SETTLE_TIME = Duration.ofSeconds(20);

  private SimulatedCluster cluster =
      SimulatedCluster.builder().nodeCount(3).setting("ttl.count_downtime", "false").build();
  private ChangeCursor cursor;
  private ReadResult entry;

  @Test
  void reportsTheValuesOwnExpiryTimeUnderCorrectClocks() {
    writeValue();

    assertThat(readExpiryMs()).isEqualTo(entry.siblings().get(0).expiresAtMs());
    assertValueLastsUntil(readExpiryMs());
  }

  @ParameterizedTest
  @ValueSource(longs = {-7_200_000, 7_200_000})
  void reportsWhenReadsHideAValueThatWasWrittenUnderWrongClocks(long skewMs) {
    setClockSkews(skewMs);
    writeValue();
    setClockSkews(0);

    assertValueLastsUntil(readExpiryMs());
  }

  @Test
  void reportsTheExpiryTimeThatAnOutageHasPostponed() {
    writeValue();
    rebootAllHosts();

    assertValueLastsUntil(readExpiryMs());
  }

  @Test
  @ExpectedToFail(value = "FE-26", withExceptions = AssertionError.class)
  void correctsAnExpiryTimeThatWasDeliveredBeforeAnOutage() {
    writeValue();
    readExpiryMs();
    rebootAllHosts();

    assertValueLastsUntil(readExpiryMs());
  }

  /** The first case is an ordinary outage, and the second follows a backward clock step. */
  @ParameterizedTest
  @ValueSource(longs = {0, -7_200_000})
  void resumesAfterAnOutageWithDefaultSettings(long skewMs) {
    cluster = SimulatedCluster.builder().nodeCount(3).build();
    setClockSkews(skewMs);
    writeValue();
    readExpiryMs();
    rebootAllHosts();

    assertThat(readPage().isSuccess()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {-7_200_000, -5_000, 5_000, 7_200_000})
  void keepsACursorAndItsExpiryTimeAcrossATemporaryClockStep(long skewMs) {
    writeValue();
    long expiryMs = readExpiryMs();
    setClockSkews(skewMs);
    assertThat(readPage().isSuccess()).isTrue();
    setClockSkews(0);

    assertThat(readPage().isSuccess()).isTrue();
    assertValueLastsUntil(expiryMs);
  }

  private Response<ChangeResult> readPage() {
    var query = new ChangeQuery(ChangeFeedTest.ALL_KEYS, cursor, true, 100, 0);
    return cluster.waitForResponse(ChangeFeedTest.submitQuery(cluster.getHost(0), query));
  }

  private void writeValue() {
    var request = new WriteRequest(Key.of(KEY), "a".getBytes(UTF_8), null, 0, null, TTL_SECONDS);
    cluster.waitForResponse(cluster.submitWrite(cluster.getHost(0), request)).getResult();
    cluster.runFor(SETTLE_TIME);
  }

  private void setClockSkews(long skewMs) {
    cluster.getHosts().forEach(host -> host.setClockSkewMs(skewMs));
    cluster.runFor(SETTLE_TIME);
  }

  private void rebootAllHosts() {
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(SETTLE_TIME);
  }

  /** Reads the feed until it has caught up, and returns the time in the latest entry. */
  private long readExpiryMs() {
    do {
      Response<ChangeResult> response = readPage();
      if (!response.isSuccess() && response.getErrorCode() == ErrorCode.CURSOREXPIRED) {
        cursor = null;
        continue;
      }
      ChangeResult page = response.getResult();
      page.entries().stream().map(RangeResult.Entry::result).forEach(it -> entry = it);
      cursor = page.cursor();
    } while (cursor == null || cursor.hasBacklog());
    return entry.time().estimateExpiryMs(entry.siblings().get(0));
  }

  private void assertValueLastsUntil(long expiryMs) {
    long remainingMs = expiryMs - cluster.getSimulator().getWallClockMillis();
    assertThat(remainingMs).isGreaterThan(Version.MAX_CLOCK_SKEW_MS);
    cluster.runFor(Duration.ofMillis(remainingMs - Version.MAX_CLOCK_SKEW_MS));
    assertThat(cluster.readValues(cluster.getHost(0), KEY)).containsExactly("a");
    cluster.runFor(Duration.ofMillis(2 * Version.MAX_CLOCK_SKEW_MS));
    assertThat(cluster.readValues(cluster.getHost(0), KEY)).isEmpty();
  }
}
