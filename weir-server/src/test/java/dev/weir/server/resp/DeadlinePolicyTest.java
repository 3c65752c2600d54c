package dev.weir.server.resp;

import static dev.weir.server.resp.DeadlinePolicy.getDeadlineStartNanos;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import dev.weir.server.resp.DeadlinePolicy.InputWait;
import dev.weir.server.resp.DeadlinePolicy.Receipt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The policy only scales its timeout, so the times here are in milliseconds. */
class DeadlinePolicyTest {
  private final DeadlinePolicy policy = new DeadlinePolicy(1_500);
  private final Progress connection = new Progress(0);
  private final Receipt receipt = new Receipt(1, 1, true);

  @Test
  void stopsRenewingTheDeadlinesOfCallsReceivedBeforeAFailure() {
    connection.recordSuccess(10, 20);
    assertThat(getDeadlineStartNanos(receipt, connection)).isEqualTo(10);
    connection.recordFailure(30);
    connection.recordSuccess(50, 60);
    assertThat(getDeadlineStartNanos(receipt, connection)).isEqualTo(1);
    assertThat(getDeadlineStartNanos(new Receipt(40, 40, true), connection)).isEqualTo(50);
  }

  @Test
  void countsOnlyASlowRetryableFailure() {
    assertThat(policy.endsRenewal(ErrorCode.UNAVAILABLE, 1_500)).isTrue();
    assertThat(policy.endsRenewal(ErrorCode.OVERLOADED, 750)).isTrue();
    assertThat(policy.endsRenewal(ErrorCode.UNAVAILABLE, 20)).isFalse();
    assertThat(policy.endsRenewal(ErrorCode.TOOLARGE, 1_500)).isFalse();
  }

  @Test
  void doesNotRenewAFixedDeadline() {
    connection.recordSuccess(10, 20);
    assertThat(getDeadlineStartNanos(Receipt.createFixed(1), connection)).isEqualTo(1);
  }

  @Test
  void renewsTheDeadlineWithinOneCommandUntilAKeyFails() {
    var command = new Progress(10);
    command.recordSuccess(15, 20);
    assertThat(getDeadlineStartNanos(Receipt.createFixed(10), connection, command)).isEqualTo(20);
    command.recordFailure(25);
    command.recordSuccess(25, 30);
    assertThat(getDeadlineStartNanos(Receipt.createFixed(10), connection, command)).isEqualTo(10);
  }

  @Test
  void detectsAStalledCommandWhileOtherKeysSucceed() {
    connection.recordSuccess(280, 290);
    assertThat(policy.isStalled(1, connection, 290)).isFalse();
    assertThat(policy.isStalled(1, connection, 310)).isTrue();
    assertThat(policy.isOvertaken(1, connection)).isTrue();
  }

  @Test
  void detectsNoStallWhileEveryCommandIsSlow() {
    connection.recordSuccess(0, 400);
    assertThat(policy.isStalled(1, connection, 500)).isFalse();
    assertThat(policy.isStalled(1, connection, 710)).isTrue();
    assertThat(policy.isOvertaken(1, connection)).isFalse();
  }

  @Test
  void movesTheDeadlineButNeverTheTimeOfReceipt() {
    assertThat(policy.createOrderedReceipt(new InputWait(100, 900, 990, false, false, 0), 1_000))
        .isEqualTo(new Receipt(100, 990, true));
    assertThat(policy.createOrderedReceipt(new InputWait(995, 5, 990, true, false, 0), 1_000))
        .isEqualTo(new Receipt(995, 695, true));
    assertThat(policy.createOrderedReceipt(new InputWait(800, 400, 990, false, true, 0), 1_000))
        .isEqualTo(new Receipt(800, 600, false));
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 1_500, 1_900})
  void shedsOnlyInputWithLittleOfItsTimeoutLeft(long timeoutMs) {
    var scaled = new DeadlinePolicy(timeoutMs);
    for (boolean isUnordered : new boolean[] {false, true}) {
      assertThat(scaled.isExpired(timeoutMs / 4, isUnordered, true)).isFalse();
      assertThat(scaled.isExpired(timeoutMs * 3 / 5, isUnordered, true)).isTrue();
    }
  }

  @Test
  void chargesAStallOnlyUntilASuccessOrHalfATimeoutAfterItsDeadline() {
    var stall = new DeadlinePolicy.Stall(100, 100, 400);
    assertThat(policy.getQuorumWaitNanos(stall, connection, 1_700)).isEqualTo(1_600);
    assertThat(policy.getQuorumWaitNanos(stall, connection, 2_400)).isZero();
    connection.recordSuccess(100, 500);
    assertThat(policy.getQuorumWaitNanos(stall, connection, 600)).isZero();
  }
}
