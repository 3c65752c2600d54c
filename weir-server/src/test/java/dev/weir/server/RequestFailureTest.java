package dev.weir.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Node;
import dev.weir.core.codec.Codec;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Injects bugs into the steps of requests between running nodes. */
class RequestFailureTest extends SharedCluster {
  private static final NodeId TARGET = new NodeId("n0");
  private static final Codec<Boolean> BROKEN_DECODER =
      Codec.of(Codec.BOOLEAN::encode, input -> throwBug());
  private static final Codec<Boolean> BROKEN_ENCODER =
      Codec.of(
          (value, output) -> {
            output.writeLong(1);
            throwBug();
          },
          Codec.BOOLEAN::decode);
  private static final RpcMethod<Boolean, Boolean> UNDECODABLE =
      createMethod(105, BROKEN_DECODER, Codec.BOOLEAN);
  private static final RpcMethod<Boolean, Boolean> UNENCODABLE =
      createMethod(106, Codec.BOOLEAN, BROKEN_ENCODER);
  private static final RpcMethod<Boolean, Boolean> THROWING =
      createMethod(107, Codec.BOOLEAN, Codec.BOOLEAN);

  private static final ResultCallback<ReadResult> THROWING_CALLBACK =
      new ResultCallback<>() {
        @Override
        public void onSuccess(ReadResult result) {
          throwBug();
        }

        @Override
        public void onFailure(ErrorCode code, String message) {
          throwBug();
        }
      };

  private static boolean throwBug() {
    throw new IllegalStateException("injected bug");
  }

  private static RpcMethod<Boolean, Boolean> createMethod(
      int id, Codec<Boolean> requestCodec, Codec<Boolean> responseCodec) {
    return new RpcMethod<>(
        id,
        "test " + id,
        TrafficClass.FOREGROUND,
        MessageSafety.CONTROL,
        MessageSafety.CONTROL,
        requestCodec,
        responseCodec);
  }

  private void runOnNode(int nodeIndex, Consumer<Node> action) {
    cluster
        .getServer(nodeIndex)
        .queryNode(
            node -> {
              action.accept(node);
              return true;
            });
  }

  private void callTarget(RpcMethod<Boolean, Boolean> method) {
    cluster.getServer(1).queryNode(node -> node.getContext().rpc().call(TARGET, method, true, 100));
  }

  @Test
  void eachBugIsCountedAndFailsOnlyItsRequest() throws Exception {
    runOnNode(
        0,
        node -> {
          node.getContext()
              .rpc()
              .registerQuery(
                  THROWING, (sender, request) -> CompletableFuture.completedFuture(throwBug()));
          for (var method : List.of(UNDECODABLE, UNENCODABLE)) {
            node.getContext()
                .rpc()
                .register(method, (sender, request) -> CompletableFuture.completedFuture(true));
          }
        });
    var key = new Key("k".getBytes(UTF_8));
    List<Runnable> bugs =
        List.of(
            () -> callTarget(UNDECODABLE),
            () -> callTarget(UNENCODABLE),
            () -> callTarget(THROWING),
            () ->
                runOnNode(
                    0,
                    node ->
                        node.getCoordinator()
                            .read(key, false, System.nanoTime(), THROWING_CALLBACK)));

    var random = new Random(1);
    int bugCount = 40;
    for (int index = 0; index < bugCount; index++) {
      bugs.get(random.nextInt(bugs.size())).run();
      assertThat(client.call("KV.PUT", "k", "v" + index, "WRITER", "w", "SEQ", "" + index))
          .isEqualTo("+OK");
      assertThat(client.call("GET", "k")).isEqualTo("v" + index);
    }

    TestSupport.waitUntil(
        "each bug is counted",
        () -> http.readMetric("weir_request_internal_errors_total") == bugCount);
    assertThat(new HttpTestClient(cluster.getPort(1)).readMetric("weir_peer_corrupt_frames_total"))
        .isZero();
  }
}
