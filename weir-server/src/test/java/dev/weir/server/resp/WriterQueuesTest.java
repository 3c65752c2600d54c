package dev.weir.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.WriteOutcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WriterQueuesTest {
  private static final byte[] BYTES = {1};
  private static final Key KEY = new Key(BYTES);

  private final WriterQueues queues = new WriterQueues(Runnable::run);
  private final ArrayDeque<ResultCallback<WriteOutcome>> inFlight = new ArrayDeque<>();
  private final List<Long> sentSequences = new ArrayList<>();
  private final List<String> results = new ArrayList<>();

  @Test
  void acknowledgesReplacedPutsOnlyWithTheirSuccessor() {
    submitPuts(1, 2, 3, 4);
    inFlight.remove().onSuccess(WriteOutcome.OK);
    assertThat(results).containsExactly("1 OK");
    inFlight.remove().onSuccess(WriteOutcome.HINTED);
    assertThat(sentSequences).containsExactly(1L, 4L);
    assertThat(results).containsExactly("1 OK", "2 HINTED", "3 HINTED", "4 HINTED");
  }

  @Test
  void failsReplacedPutsWithTheirSuccessor() {
    submitPuts(1, 2, 3);
    inFlight.remove().onSuccess(WriteOutcome.OK);
    inFlight.remove().onFailure(ErrorCode.UNAVAILABLE, "");
    assertThat(results).containsExactly("1 OK", "2 UNAVAILABLE", "3 UNAVAILABLE");
  }

  @Test
  void sendsEachPutUntilOneIsAcknowledged() {
    submitPuts(1, 2, 3);
    inFlight.remove().onFailure(ErrorCode.SUPERSEDED, "");
    assertThat(sentSequences).containsExactly(1L, 2L);
  }

  static Stream<WriteRequest> listIrreplaceableWrites() {
    return Stream.of(
        new WriteRequest(KEY, BYTES, BYTES, 1, null, 0),
        new WriteRequest(KEY, BYTES, BYTES, 2, null, 0),
        new WriteRequest(KEY, null, BYTES, 3, null, 0),
        new WriteRequest(KEY, BYTES, BYTES, 3, BYTES, 0),
        new WriteRequest(KEY, BYTES, BYTES, 3, null, 60),
        new WriteRequest(KEY, BYTES, BYTES, 1, 3, null, 0),
        new WriteRequest(KEY, new byte[Limits.MAX_VALUE_BYTES + 1], BYTES, 3, null, 0));
  }

  @ParameterizedTest
  @MethodSource("listIrreplaceableWrites")
  void sendsAnyOtherWriteInOrder(WriteRequest request) {
    submitPuts(1, 2);
    submitRequest(1, request);
    submitPuts(4);
    for (int count = 0; count < 2; count++) {
      assertThat(inFlight).hasSize(1);
      inFlight.remove().onSuccess(WriteOutcome.OK);
    }
    assertThat(sentSequences).containsExactly(1L, 2L, request.sequence());
  }

  @Test
  void delaysNoOtherConnectionKeyOrWriter() {
    submitPuts(1);
    submitRequest(2, new WriteRequest(KEY, BYTES, BYTES, 2, null, 0));
    submitRequest(1, new WriteRequest(new Key(new byte[] {2}), BYTES, BYTES, 3, null, 0));
    submitRequest(1, new WriteRequest(KEY, BYTES, new byte[] {2}, 4, null, 0));
    assertThat(sentSequences).containsExactly(1L, 2L, 3L, 4L);
  }

  private void submitPuts(long... sequences) {
    LongStream.of(sequences)
        .forEach(
            sequence ->
                submitRequest(
                    1,
                    new WriteRequest(
                        new Key(BYTES.clone()), BYTES, BYTES.clone(), sequence, null, 0)));
  }

  private void submitRequest(long connectionId, WriteRequest request) {
    queues.submitWrite(
        connectionId,
        new WriterQueues.Write() {
          @Override
          public WriteRequest getRequest() {
            return request;
          }

          @Override
          public void recordStart() {}

          @Override
          public void sendRequest(ResultCallback<WriteOutcome> callback) {
            sentSequences.add(request.sequence());
            inFlight.add(callback);
          }

          @Override
          public void onSuccess(WriteOutcome outcome) {
            results.add(request.sequence() + " " + outcome);
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            results.add(request.sequence() + " " + code);
          }
        });
  }
}
