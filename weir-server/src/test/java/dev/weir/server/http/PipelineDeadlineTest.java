package dev.weir.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PipelineDeadlineTest {
  private final PipelineDeadline deadline = new PipelineDeadline(1_500);

  @BeforeEach
  void failFirstRequest() {
    deadline.startRequest(0, 0);
    deadline.recordFailure(0, 1_500);
  }

  @Test
  void requestSentAfterTheFailureHasAWholeTimeout() {
    assertThat(deadline.startRequest(1_501, 1_501)).isZero();
  }

  @Test
  void pipelinedRequestsShareTheRemainderUntilTheWaitIsForgotten() {
    assertThat(deadline.startRequest(0, 1_500)).isEqualTo(1_400);
    assertThat(deadline.startRequest(0, 1_510)).as("after a successful read").isEqualTo(1_400);
    deadline.recordFailure(1_510, 1_610);

    assertThat(deadline.startRequest(0, 1_611)).isEqualTo(1_500);
    assertThat(deadline.startRequest(0, 2_300)).isZero();
  }

  @Test
  void requestSentAfterAFailedPipelineHasAWholeTimeout() {
    deadline.startRequest(0, 1_500);
    deadline.recordFailure(1_500, 1_600);
    assertThat(deadline.startRequest(1_601, 1_601)).isZero();
  }

  @Test
  void endlessPipelineGetsAttemptsUntilOneSucceeds() {
    deadline.startRequest(0, 1_500);
    deadline.recordFailure(1_500, 1_600);
    assertThat(deadline.startRequest(0, 1_690)).isEqualTo(1_500);
    deadline.recordFailure(1_690, 1_691);

    assertThat(deadline.startRequest(0, 1_700)).isEqualTo(1_450);
    deadline.recordSuccess();

    assertThat(deadline.startRequest(0, 1_705)).isZero();
  }
}
