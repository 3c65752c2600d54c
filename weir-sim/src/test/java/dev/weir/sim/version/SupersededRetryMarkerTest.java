package dev.weir.sim.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.SupersededTerm;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A refusal that covers all attempts of a write must not leave that write's permanent marker. */
class SupersededRetryMarkerTest extends SingleKeyScenario {
  SupersededRetryMarkerTest() {
    super(3);
    fixture.runSeconds(10);
  }

  @Test
  void retryOfAnAttemptThatNoReplicaStoredIsAcknowledged() {
    assertThat(retryAfterHigherSequence().getResult()).isEqualTo(WriteOutcome.HINTED);
  }

  @Test
  @ExpectedToFail("VE-91")
  void supersededRetryLeavesNoMarkerThatRefusesARestart() {
    // The client does not receive this response.
    putSequence(first, 16, 0).getResult();

    Response<WriteOutcome> retry = retryAfterHigherSequence();

    if (!retry.isSuccess() && retry.getErrorMessage().contains(SupersededTerm.QUORUM_PREFIX)) {
      fixture.runSeconds(40);
      assertThat(putSequence(first, 9, 0).getResult()).isEqualTo(WriteOutcome.OK);
    }
  }

  private Response<WriteOutcome> retryAfterHigherSequence() {
    assertThat(putSequence(first, 22, 1).getResult()).isEqualTo(WriteOutcome.OK);
    var request =
        new WriteRequest(
            Key.of(KEY), "writer:16".getBytes(UTF_8), "writer".getBytes(UTF_8), 16, null, 0);
    return cluster.waitForResponse(cluster.submitWrite(second, request.withEarlierCopy()));
  }
}
