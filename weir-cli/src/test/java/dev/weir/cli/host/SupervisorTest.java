package dev.weir.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SupervisorTest {
  private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();

  @Test
  void killedNodeRestartsBesideOneThatCannotStart() throws InterruptedException {
    var supervisor =
        new Supervisor(
            Map.of("a", createCommand("echo $$; exec sleep 60"), "b", createCommand("exit 2")),
            lines::add);
    CompletableFuture<Integer> status = CompletableFuture.supplyAsync(supervisor::runNodes);
    ProcessHandle restarted;
    try {
      takeProcess().destroyForcibly();
      restarted = takeProcess();
    } finally {
      supervisor.stopNodes();
    }
    assertThat(restarted.isAlive()).isFalse();
    assertThat(status.join()).isZero();
  }

  @Test
  void supervisorExitsIfNoNodeCanStart() {
    var supervisor =
        new Supervisor(
            Map.of("a", createCommand("echo invalid >&2; exit 2"), "b", createCommand("exit 2")),
            lines::add);
    assertThat(supervisor.runNodes()).isEqualTo(2);
    assertThat(lines).contains("a invalid");
  }

  private ProcessHandle takeProcess() throws InterruptedException {
    return ProcessHandle.of(Long.parseLong(lines.take().substring("a ".length()))).orElseThrow();
  }

  private static Supervisor.NodeCommand createCommand(String script) {
    return () -> new ProcessBuilder("sh", "-c", script);
  }
}
