package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.SupersededTerm;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientOperationTest {
  /** A silent coordinator can stamp its attempt after the key has forgotten the higher sequence. */
  @ParameterizedTest
  @CsvSource({
    "PERMANENT, false, true",
    "TEMPORARY, true, true",
    "TEMPORARY, false, false",
    "ENDING, true, false"
  })
  void quorumRefusalCoversOnlyAttemptsWithinItsTerm(
      SupersededTerm term, boolean isFirstAttemptAnswered, boolean isExpectedFinal) {
    var write = new WriteCommand(new byte[1], new byte[1], WriteOptions.ofWriter("w", 1));
    var operation = new ClientOperation<>(write, 0, List.of());
    operation.recordCoordinatorSend(0);
    if (isFirstAttemptAnswered) {
      operation.recordCoordinatorReply();
    }
    operation.recordCoordinatorSend(1);
    operation.recordCoordinatorReply();

    operation.recordQuorumRefusal(term);

    assertThat(operation.isConflictFinal()).isEqualTo(isExpectedFinal);
  }

  @Test
  void refusalOfALaterAttemptCoversAnsweredConcurrentOnes() {
    var write = new WriteCommand(new byte[1], new byte[1], WriteOptions.ofWriter("w", 1));
    var operation =
        new ClientOperation<>(write, 0, List.of(), System.nanoTime() + TimeUnit.HOURS.toNanos(1));
    operation.recordCoordinatorSend(0);
    operation.recordCoordinatorSend(1);
    operation.recordCoordinatorReply();
    operation.recordCoordinatorReply();
    operation.recordQuorumRefusal(SupersededTerm.TEMPORARY);

    operation.recordCoordinatorSend(2);
    assertThat(operation.isConflictFinal()).isFalse();

    operation.recordCoordinatorReply();
    operation.recordQuorumRefusal(SupersededTerm.TEMPORARY);
    assertThat(operation.isConflictFinal()).isTrue();
  }
}
