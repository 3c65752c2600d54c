package dev.weir.core.replication.hint;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.OperationException;
import org.junit.jupiter.api.Test;

class RecipientTest {
  private static final NodeId NODE = new NodeId("n1");
  private static final String ERROR = "connection closed";

  @Test
  void oneFailureAfterALongOutageHasNotLastedThreeSeconds() {
    var recipient = new Recipient();
    for (int second = 0; second < 60; second++) {
      recipient.finishProbe(new OperationException(ERROR), SECONDS.toNanos(second));
    }
    recipient.finishProbe(null, SECONDS.toNanos(60));
    recipient.recordSuccess();

    recipient.recordFailure(SECONDS.toNanos(70), new OperationException(ERROR));

    assertThat(recipient.findFailure(NODE, SECONDS.toNanos(70)).filter(it -> it.ageMs() >= 3_000))
        .isEmpty();
  }

  @Test
  void reportsFailuresThatContinueAfterAnOutage() {
    var recipient = new Recipient();
    recipient.recordFailure(0, new OperationException(ERROR));
    recipient.finishProbe(new OperationException(ERROR), SECONDS.toNanos(1));
    recipient.finishProbe(null, SECONDS.toNanos(2));
    assertThat(recipient.findFailure(NODE, SECONDS.toNanos(2))).isEmpty();

    recipient.recordFailure(SECONDS.toNanos(3), new OperationException(ERROR));

    assertThat(recipient.findFailure(NODE, SECONDS.toNanos(3)))
        .contains(new HandoffStatus.Failure(NODE, 3_000, ERROR));
  }

  @Test
  void reportsRepeatedOutagesAlthoughOffersSucceedBetweenThem() {
    var recipient = new Recipient();
    for (int second = 0; second < 6; second += 2) {
      recipient.finishProbe(new OperationException(ERROR), SECONDS.toNanos(second));
      recipient.finishProbe(null, SECONDS.toNanos(second + 1));
      recipient.recordSuccess();
    }

    recipient.recordFailure(SECONDS.toNanos(6), new OperationException(ERROR));

    assertThat(recipient.findFailure(NODE, SECONDS.toNanos(6)))
        .hasValueSatisfying(it -> assertThat(it.ageMs()).isGreaterThanOrEqualTo(3_000));
  }
}
