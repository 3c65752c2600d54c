package dev.weir.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.check.KeyOracle;
import dev.weir.sim.check.WriteRecord;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeyOracleTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final KeyOracle oracle = new KeyOracle();
  private long nowNanos;

  @Test
  void requiresBothConcurrentWrites() {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    acknowledgeWrite(sendPut("b", "second", 1, Set.of(), 0), WriteOutcome.OK);
    assertThat(checkRead("a", "b")).isEmpty();
    assertThat(checkRead("b")).get().asString().contains("missing: put a");
    assertThat(checkRead("a", "b", "c")).get().asString().contains("never written");
  }

  @Test
  void acceptsEitherOutcomeOfUnacknowledgedSuccessorButNotBothLost() {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    sendPut("b", "first", 2, Set.of(), 0);
    assertThat(checkRead("a")).isEmpty();
    assertThat(checkRead("b")).isEmpty();
    assertThat(checkRead()).isPresent();
    assertThat(checkRead("a", "b")).get().asString().contains("sibling of its successor");
  }

  @Test
  void rejectsValueThatAcknowledgedContextReplaced() {
    sendPut("a", "first", 1, Set.of(), 0);
    acknowledgeWrite(sendPut("b", null, 0, Set.of("a"), 0), WriteOutcome.OK);
    assertThat(checkRead("b")).isEmpty();
    assertThat(checkRead("a", "b")).get().asString().contains("visible although replaced");
  }

  @Test
  void requiresHintedWriteOnlyAfterConvergence() {
    acknowledgeWrite(sendPut("a", null, 0, Set.of(), 0), WriteOutcome.HINTED);
    assertThat(checkRead()).isEmpty();
    assertThat(oracle.checkConverged(Set.of(), nowNanos)).isPresent();
  }

  @Test
  void requiresValueBeforeExpiryAndRejectsItAfter() {
    acknowledgeWrite(sendPut("a", null, 0, Set.of(), 20), WriteOutcome.OK);
    assertThat(checkRead()).isPresent();
    nowNanos += 30 * SECOND_NANOS;
    assertThat(checkRead()).isEmpty();
    assertThat(checkRead("a")).get().asString().contains("expired");
  }

  private WriteRecord sendPut(
      String value, String writer, long sequence, Set<String> context, long ttlSeconds) {
    var write = new WriteRecord(value, false, writer, sequence, context, ttlSeconds);
    write.recordSend(++nowNanos);
    oracle.addWrite(write);
    return write;
  }

  private void acknowledgeWrite(WriteRecord write, WriteOutcome outcome) {
    write.recordAcknowledgement(outcome, ++nowNanos);
  }

  private Optional<String> checkRead(String... values) {
    nowNanos++;
    return oracle.checkQuorumRead(Set.of(values), nowNanos, nowNanos);
  }
}
