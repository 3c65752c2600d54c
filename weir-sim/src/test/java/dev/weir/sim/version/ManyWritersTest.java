package dev.weir.sim.version;

import static dev.weir.sim.RepairFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.version.KeyLimits;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key has more writers than a context retains. */
class ManyWritersTest extends SingleKeyScenario {
  ManyWritersTest() {
    super(3);
    fixture.runSeconds(15);
  }

  /** Only the first replica has the write that replaces the value of the oldest writer. */
  @ParameterizedTest
  @CsvSource({"COORDINATOR, true", "COORDINATOR, false", "RANGE, true", "RANGE, false"})
  void contextCoversAnOldValueWhoseReplacementIsOnOneReplica(ReadPath path, boolean isOnSecond) {
    dropMessages(RepairFixture.FETCH_MESSAGE_ID, ReplicaProtocol.READ_REPAIR.id());
    fixture.storeState(
        KEY,
        createWrite("oldest", 1, fixture.getNowMs()),
        first,
        isOnSecond ? second : third,
        third);
    fixture.runSeconds(0.01);
    for (int index = 0; index <= KeyLimits.DEFAULT.retainedWriterCount(); index++) {
      var replaced =
          createWrite("writer" + index, 1, fixture.getNowMs()).retainVersions(it -> false);
      fixture.storeState(KEY, replaced, first, second, third);
    }
    fixture.storeState(
        KEY, createWrite("newest", 1, fixture.getNowMs(), getState(first).vector()), first);
    third.getLoop().pause();
    fixture.runSeconds(0.1);
    byte[] context =
        path == ReadPath.RANGE ? readRange(first).get(0).result().context() : readContext(first);
    first.crash();
    third.getLoop().resume();

    assertThat(writeKey(second, null, 0, "merged", context, 0).getResult())
        .isEqualTo(WriteOutcome.OK);

    assertThat(cluster.readValues(second, KEY)).containsExactly("merged");
  }
}
