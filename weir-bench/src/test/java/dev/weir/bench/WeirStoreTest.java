package dev.weir.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WeirStoreTest {
  @Test
  void readsEachNodesInfo() throws IOException {
    try (DiscardServer server = new DiscardServer(0);
        Store store = WeirStore.connect(server.getHost(), null)) {
      assertThat(store.getNodeInfos().stream().map(CompletableFuture::join))
          .hasSize(3)
          .contains(new Store.NodeInfo("n2", 7, 256, 3.75, 4096));
    }
  }

  @Test
  void failsServerThatAcknowledgesWithoutStoring() throws IOException {
    BenchConfig config = new BenchConfig();
    config.writeRate = 1000;
    config.vehicleCount = 100;
    config.convergenceTimeoutSeconds = 1;
    try (DiscardServer server = new DiscardServer(0);
        Store store = WeirStore.connect(server.getHost(), null);
        BenchRun run = BenchRun.start(config, store, "healthy", progress -> {})) {
      run.waitUntilElapsed(0.3);
      run.stop();
      assertThat(run.checkConvergence().join().detail()).contains("nor a successor");
      run.verifyWrites();
      assertThat(run.getReport().getVerdict(1).detail()).contains("LOST_WRITE");
      assertThat(run.getReport().getVerdict(3).status()).isEqualTo(Verdict.Status.FAIL);
    }
  }
}
