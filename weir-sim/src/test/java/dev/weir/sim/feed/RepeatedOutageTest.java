package dev.weir.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.feed.ChangeCursor;
import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All hosts lose power more than once between two pages of a cursor, and no disk loses data. */
class RepeatedOutageTest {
  private final RepairFixture fixture = new RepairFixture(RepairFixture.configureThreeNodes());
  private final SimulatedCluster cluster = fixture.cluster;

  @ParameterizedTest
  @CsvSource({"2, 100, 20, 0", "2, 60, 120, 10", "3, 20, 40, 10"})
  void cursorResumes(int outageCount, int outageSeconds, int uptimeSeconds, int replaySeconds) {
    fixture.runSeconds(30);
    ChangeCursor cursor = readPage(null).getResult().cursor();
    for (int outageIndex = 0; outageIndex < outageCount; outageIndex++) {
      cluster.getHosts().forEach(SimulatedHost::cutPower);
      fixture.runSeconds(outageSeconds);
      cluster.getHosts().forEach(it -> it.startWithReplay(Duration.ofSeconds(replaySeconds)));
      fixture.runSeconds(uptimeSeconds + replaySeconds);
    }
    cluster.writeValue(fixture.first, "key", "value");

    Response<ChangeResult> page = readPage(cursor);

    assertThat(page.getErrorCode()).isNull();
    assertThat(page.getResult().entries()).hasSize(1);
  }

  private Response<ChangeResult> readPage(@Nullable ChangeCursor cursor) {
    var query =
        new ChangeQuery(
            ChangeFeedTest.ALL_KEYS, cursor, /* startsWithScan= */ false, 10, /* blockMs= */ 0);
    return cluster.waitForResponse(ChangeFeedTest.submitQuery(fixture.first, query));
  }
}
