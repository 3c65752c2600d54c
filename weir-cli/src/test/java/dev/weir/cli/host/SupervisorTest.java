package dev.weir.cli.host;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.host.HostLayout.HostNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SupervisorTest {
  private static final HostNode A = new HostNode(0, "a", Path.of("node-0"), 2);
  private static final HostNode B = new HostNode(1, "b", Path.of("node-1"), 2);

  private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();

  @Test
  void killedNodeRestartsBesideOneThatCannotStart() throws InterruptedException {
    var supervisor =
        createSupervisor(
            List.of(List.of(A), List.of(B)), Map.of("a", "echo $$; exec sleep 60", "b", "exit 2"));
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
  void nodeThatCannotStartKeepsNoOtherNodeOfItsProcessDown() throws InterruptedException {
    var supervisor =
        createSupervisor(
            List.of(List.of(A, B)),
            Map.of("ab", "exit 2", "a", "echo $$; exec sleep 60", "b", "exit 2"));
    CompletableFuture<Integer> status = CompletableFuture.supplyAsync(supervisor::runNodes);
    try {
      assertThat(takeProcess().isAlive()).isTrue();
    } finally {
      supervisor.stopNodes();
    }
    assertThat(status.join()).isZero();
  }

  @Test
  void supervisorExitsIfNoNodeCanStart() {
    var supervisor =
        createSupervisor(
            List.of(List.of(A, B)),
            Map.of("ab", "exit 2", "a", "echo invalid >&2; exit 2", "b", "exit 2"));
    assertThat(supervisor.runNodes()).isEqualTo(2);
    assertThat(lines).contains("a invalid");
  }

  private ProcessHandle takeProcess() throws InterruptedException {
    return ProcessHandle.of(Long.parseLong(lines.take().substring("a ".length()))).orElseThrow();
  }

  /** The key of a script is the concatenated names of its nodes. */
  private Supervisor createSupervisor(List<List<HostNode>> groups, Map<String, String> scripts) {
    return new Supervisor(
        groups,
        nodes ->
            new ProcessBuilder(
                "sh", "-c", scripts.get(nodes.stream().map(HostNode::name).collect(joining()))),
        lines::add);
  }
}
