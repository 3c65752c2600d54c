package dev.weir.sim.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.SupersededTerm;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import org.junit.jupiter.api.Test;

/** A write without a TTL is retried after a higher sequence with one. */
class SupersededRetryTest extends SingleKeyScenario {
  SupersededRetryTest() {
    super(3);
    fixture.runSeconds(10);
  }

  @Test
  void retryOfAnAttemptThatNoReplicaStoredIsAcknowledged() {
    assertThat(retryAfterHigherSequence().getResult()).isEqualTo(WriteOutcome.HINTED);
  }

  @Test
  void firstAttemptRefusesARestartAlthoughItsRetryIsSuperseded() {
    // The client does not receive this response.
    putSequence(first, 16, 0).getResult();

    assertThat(retryAfterHigherSequence().getErrorMessage()).contains(SupersededTerm.QUORUM_PREFIX);
    fixture.runSeconds(40);

    assertThat(putSequence(first, 9, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    assertThat(putSequence(first, 16, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    assertThat(putSequence(first, 17, 0).getResult()).isEqualTo(WriteOutcome.OK);
  }

  private Response<WriteOutcome> retryAfterHigherSequence() {
    assertThat(putSequence(first, 22, 1).getResult()).isEqualTo(WriteOutcome.OK);
    var request =
        new WriteRequest(
            Key.of(KEY), "writer:16".getBytes(UTF_8), "writer".getBytes(UTF_8), 16, null, 0);
    return cluster.waitForResponse(cluster.submitWrite(second, request.withEarlierCopy()));
  }
}
