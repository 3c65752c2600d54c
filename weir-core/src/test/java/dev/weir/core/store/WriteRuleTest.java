package dev.weir.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.Limits;
import org.junit.jupiter.api.Test;

class WriteRuleTest {
  private static final long TIMESTAMP_MS = 1_000;

  @Test
  void earlierSequenceIsSupersededAndNamesTheCurrentOne() {
    KeyState current = createWrite(1, 9);

    WriteRule.Decision decision =
        WriteRule.decideWrite(current, createWrite(1, 5), Origin.CLIENT, 0);

    assertThat(decision.result()).isEqualTo(new ApplyResult(ApplyResult.Status.SUPERSEDED, 9));
    assertThat(decision.loggedDelta()).isNull();
  }

  @Test
  void duplicateIsDurableAndLogsNothing() {
    WriteRule.Decision decision =
        WriteRule.decideWrite(createWrite(1, 5), createWrite(1, 5), Origin.CLIENT, 0);

    assertThat(decision.result()).isEqualTo(ApplyResult.DURABLE);
    assertThat(decision.loggedDelta()).isNull();
  }

  @Test
  void siblingLimitAppliesOnlyToClientWritesThatAddASibling() {
    KeyState full = KeyState.EMPTY;
    for (int writer = 0; writer < Limits.MAX_SIBLING_COUNT; writer++) {
      full = full.merge(createWrite(writer, 1));
    }
    KeyState extra = createWrite(Limits.MAX_SIBLING_COUNT, 1);

    KeyState overfull = WriteRule.decideWrite(full, extra, Origin.REPAIR, 0).state();

    assertThat(WriteRule.decideWrite(full, extra, Origin.CLIENT, 0).result())
        .isEqualTo(ApplyResult.TOO_MANY_SIBLINGS);
    assertThat(overfull.versions()).hasSize(Limits.MAX_SIBLING_COUNT + 1);
    assertThat(WriteRule.decideWrite(overfull, createWrite(0, 2), Origin.CLIENT, 0).result())
        .isEqualTo(ApplyResult.DURABLE);
  }

  @Test
  void versionBelowTheWatermarkIsNeitherAcknowledgedNorRestored() {
    KeyState write = createWrite(1, 1);

    assertThat(
            WriteRule.decideWrite(KeyState.EMPTY, write, Origin.CLIENT, TIMESTAMP_MS + 1).result())
        .isEqualTo(ApplyResult.FAILED);
    assertThat(
            WriteRule.decideWrite(KeyState.EMPTY, write, Origin.REPAIR, TIMESTAMP_MS + 1).state())
        .isEqualTo(KeyState.EMPTY);
    assertThat(WriteRule.decideWrite(KeyState.EMPTY, write, Origin.REPAIR, TIMESTAMP_MS).state())
        .isEqualTo(write);
  }

  private static KeyState createWrite(int writer, long sequence) {
    byte[] value = {1};
    Dot dot =
        DotGenerator.createWriterDot(
            new byte[] {(byte) writer}, sequence, value, VersionVector.EMPTY);
    return KeyState.ofWrite(
        Version.ofValue(dot, TIMESTAMP_MS, Version.NEVER_EXPIRES, value), VersionVector.EMPTY);
  }
}
