package dev.weir.bench;

import static dev.weir.bench.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.bench.findings.MissingReplies;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WeirStoreTest {
  @Test
  void readsEachNodesInfo() throws IOException {
    try (DiscardServer server = new DiscardServer(0);
        BenchmarkTarget store = WeirStore.connect(server.getHost(), null)) {
      assertThat(store.getNodeInfos().stream().map(CompletableFuture::join))
          .hasSize(3)
          .contains(new BenchmarkTarget.NodeInfo("n2", 7, 256, 3.75, 4096));
    }
  }

  @Test
  void failsServerThatAcknowledgesWithoutStoring() throws IOException {
    try (DiscardServer server = new DiscardServer(0);
        BenchmarkTarget store = WeirStore.connect(server.getHost(), null);
        BenchRun run = BenchRun.start(createConfig(), store, "healthy", progress -> {})) {
      waitUntil(() -> run.getReport().getPhase("healthy").writes().ok() >= 300);
      run.stop();
      assertThat(run.checkConvergence().join().detail())
          .contains("lacks its acknowledged sequence");
      run.verifyWrites();
      assertThat(run.getReport().getVerdict(1).detail()).contains("LOST_WRITE");
      assertThat(run.getReport().getVerdict(3).status()).isEqualTo(Verdict.Status.FAIL);
    }
  }

  @Test
  void failsPromise5IfResponsiveNodesNeverAnswerWrites() throws IOException {
    try (DiscardServer server = new DiscardServer(0);
        BenchmarkTarget store = WeirStore.connect(server.getHost(), null)) {
      Verdict verdict =
          runWithoutReplies(server, store, "KV.PUT"::equals, MissingReplies::countsByRunningNode);
      assertThat(verdict.status()).isEqualTo(Verdict.Status.FAIL);
      assertThat(verdict.detail()).contains("unanswered by running nodes", server.getHost());
    }
  }

  @Test
  void failsPromise5IfNodesHangWithoutInjectedOutage() throws IOException {
    try (DiscardServer server = new DiscardServer(0);
        BenchmarkTarget store =
            WeirStore.connectWithKnownOutages(server.getHost(), new Outages())) {
      Verdict verdict =
          runWithoutReplies(server, store, name -> true, MissingReplies::countsByRunningNode);
      assertThat(verdict.status()).isEqualTo(Verdict.Status.FAIL);
      assertThat(verdict.detail()).contains("unanswered by running nodes");
    }
  }

  /** Runs until {@code counts} names the first node, and returns the verdict on promise 5. */
  private static Verdict runWithoutReplies(
      DiscardServer server,
      BenchmarkTarget store,
      Predicate<String> ignoredCommands,
      Function<MissingReplies, Map<String, Long>> counts) {
    try (BenchRun run = BenchRun.start(createConfig(), store, "healthy", progress -> {})) {
      server.ignoredCommands = ignoredCommands;
      waitUntil(() -> counts.apply(store.getMissingReplies()).containsKey(server.getHost()));
      return run.getReport().getVerdict(5);
    }
  }

  private static BenchConfig createConfig() {
    BenchConfig config = new BenchConfig();
    config.writeRate = 1000;
    config.vehicleCount = 100;
    config.convergenceTimeoutSeconds = 1;
    return config;
  }
}
