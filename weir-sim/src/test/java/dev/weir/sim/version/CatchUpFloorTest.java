package dev.weir.sim.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of a write's two reachable holders is catching up, and its horizon floor rises. */
class CatchUpFloorTest extends SingleKeyScenario {

  CatchUpFloorTest() {
    super(3);
  }

  @BeforeEach
  void eraseFirstReplica() {
    fixture.runSeconds(30);
    dropMessages(RepairFixture.DESCRIBE_MESSAGE_ID);
    first.replaceDisk(new DiskImage());
    first.start();
    fixture.runSeconds(3);
    separateHosts(List.of(first, second));
  }

  @Test
  void writeSucceedsIfTheFloorRisesBeforeIt() {
    raiseHorizonFloor();

    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
  }

  @Test
  void writeSucceedsIfTheFloorRisesDuringIt() {
    Response<WriteOutcome> response = submitWrite(second, "writer", 1, "value", null, 0);
    cluster.runFor(Duration.ofMillis(10));

    raiseHorizonFloor();

    assertThat(cluster.waitForResponse(response).getResult()).isEqualTo(WriteOutcome.HINTED);
  }

  private void raiseHorizonFloor() {
    long floorMs = getStamps(first).getMillis() - 1_000;
    getStamps(first).raiseWriteHorizon(floorMs);
    getStamps(first).raiseHorizonFloor(floorMs);
  }
}
