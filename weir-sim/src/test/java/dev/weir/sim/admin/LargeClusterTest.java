package dev.weir.sim.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Node;
import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.admin.ClusterStatus.NodeRow;
import dev.weir.core.admin.ClusterStatus.NodeState;
import dev.weir.core.cluster.membership.OperationResult;
import dev.weir.core.cluster.membership.Overlay;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.sim.SimulatedProcess;
import dev.weir.sim.TestProcesses;
import dev.weir.sim.runtime.SimulatedNetwork;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** Runs whole nodes without the per-view ownership check. Larger sizes: journal/runs/scale.md. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LargeClusterTest {
  private static final int NODE_COUNT = Integer.getInteger("scale.nodes", 70);
  private static final int PARTITION_COUNT = Integer.getInteger("scale.partitions", 512);
  private static final int RELAY_MESSAGE_ID = 90;
  private static final int IDLE_SECONDS = 4;

  private record Host(NodeId id, SimulatedProcess process, Node node) {}

  private final Simulator simulator = new Simulator(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulator);
  private final List<Host> hosts = new ArrayList<>();

  @BeforeAll
  void formCluster() {
    for (int i = 0; i < NODE_COUNT; i++) {
      startHost();
    }
    var init = hosts.get(0).node().getAdmin().initCluster(NODE_COUNT, PARTITION_COUNT, false);
    assertThat(waitForResult("init", init).message()).endsWith("partitions");
    simulator.runFor(Duration.ofSeconds(2));
  }

  private Host startHost() {
    var process = TestProcesses.startProcess(simulator, network, hosts.size());
    var host = new Host(process.context().selfId(), process, new Node(process.context()));
    host.node().start();
    hosts.add(host);
    return host;
  }

  private void waitUntil(String label, BooleanSupplier condition) {
    long startNanos = simulator.getNanos();
    for (int elapsedMs = 0; elapsedMs < 120_000 && !condition.getAsBoolean(); elapsedMs++) {
      simulator.runFor(Duration.ofMillis(1));
    }
    assertThat(condition.getAsBoolean()).as(label).isTrue();
    System.out.printf("%s: %d ms%n", label, (simulator.getNanos() - startNanos) / 1_000_000);
  }

  private <T> T waitForResult(String label, CompletableFuture<T> result) {
    waitUntil(label, result::isDone);
    return result.join();
  }

  private ClusterStatus getStatus(String label) {
    return waitForResult(label, hosts.get(0).node().getAdmin().getClusterStatus());
  }

  private ClusterView getView() {
    return hosts.get(0).node().getTopology().getView();
  }

  private IntSummaryStatistics summarizeHosts(String label, ToIntFunction<NodeId> measure) {
    var statistics = hosts.stream().map(Host::id).mapToInt(measure).summaryStatistics();
    System.out.println(label + ": " + statistics);
    return statistics;
  }

  private long countSentBytes() {
    return Stream.of(TrafficClass.values()).mapToLong(network::getSentBytes).sum();
  }

  @Test
  @Order(1)
  void idleNodeContactsFewOthers() {
    Map<NodeId, Set<NodeId>> receivers = new HashMap<>();
    Map<Integer, Integer> frameCounts = new TreeMap<>();
    network.setFrameFilter(
        (sender, receiver, messageId) -> {
          receivers.computeIfAbsent(sender, id -> new HashSet<>()).add(receiver);
          frameCounts.merge(messageId, 1, Integer::sum);
          return true;
        });
    long startBytes = countSentBytes();
    long startEventCount = simulator.getEventCount();
    simulator.runFor(Duration.ofSeconds(IDLE_SECONDS));
    network.heal();
    int nodeSeconds = NODE_COUNT * IDLE_SECONDS;
    frameCounts.replaceAll((id, count) -> count / nodeSeconds);
    System.out.printf(
        "idle, per node and second: %d bytes, %d events, frames by message id %s%n",
        (countSentBytes() - startBytes) / nodeSeconds,
        (simulator.getEventCount() - startEventCount) / nodeSeconds,
        frameCounts);

    summarizeHosts("replicas", id -> getView().getOwnedPartitions(id).size());
    summarizeHosts("peers", id -> getView().getPeers(id).size());
    assertThat(summarizeHosts("contacted", id -> receivers.get(id).size()).getMax()).isLessThan(40);
  }

  @Test
  @Order(2)
  void statusTravelsOnceToEachNodeAlongTheOverlay() {
    List<NodeId> relayReceivers = new ArrayList<>();
    network.setFrameFilter(
        (sender, receiver, messageId) -> {
          if (messageId == RELAY_MESSAGE_ID) {
            assertThat(Overlay.listNeighbours(getView().getMemberList(), sender))
                .contains(receiver);
            relayReceivers.add(receiver);
          }
          return true;
        });
    ClusterStatus status = getStatus("status");
    network.heal();

    assertThat(relayReceivers).hasSize(NODE_COUNT - 1).doesNotHaveDuplicates();
    assertThat(status.health()).isEmpty();
    assertThat(status.nodes()).hasSize(NODE_COUNT).allMatch(row -> row.report() != null);
  }

  @Test
  @Order(3)
  void nodesBehindRelaysThatStopAnsweringAreUnknown() {
    NodeId root = hosts.get(0).id();
    network.setFrameFilter(
        (sender, receiver, messageId) -> messageId != RELAY_MESSAGE_ID || sender.equals(root));
    ClusterStatus status = getStatus("status with relayed requests lost");
    network.heal();

    assertThat(status.nodes())
        .extracting(NodeRow::state)
        .contains(NodeState.HEALTHY, NodeState.UNKNOWN);
    assertThat(status.health())
        .extracting(check -> check.code().name())
        .containsExactly("NODE_UNKNOWN");
  }

  @Test
  @Order(4)
  void joinMovesOnlyTheNewNodesShare() {
    NodeId joining = startHost().id();
    OperationResult result =
        waitForResult("add", hosts.get(0).node().getOperations().addNodes(List.of(joining), false));
    waitUntil(
        "durable on all nodes",
        () ->
            hosts.stream()
                .allMatch(
                    host ->
                        host.node().getTopology().getStatus().durableEpoch() >= result.epoch()));
    int expectedCount = 3 * PARTITION_COUNT / NODE_COUNT;
    System.out.printf("moved %d replicas, mean %d%n", result.moves().size(), expectedCount);
    assertThat(result.moves()).hasSizeBetween(expectedCount * 8 / 10, expectedCount * 12 / 10);
    long gainedCount =
        result.moves().stream().filter(it -> it.target().equals(joining.name())).count();
    waitUntil("join", () -> getView().getOwnedPartitions(joining).size() == gainedCount);
    System.out.println("epoch after the join: " + getView().getEpoch());
  }

  @Test
  @Order(5)
  void exactlyTheStoppedNodesAreDownWhenAThirdLosesPower() {
    List<String> stoppedNames = new ArrayList<>();
    for (Host host : hosts.subList(1, hosts.size())) {
      if (simulator.getRandom().nextInt(3) == 0) {
        host.process().crash(true);
        stoppedNames.add(host.id().name());
      }
    }
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(getStatus("status with a third down").nodes())
        .allSatisfy(
            row -> {
              assertThat(row.state() == NodeState.DOWN)
                  .as(row.name() + " " + row.state())
                  .isEqualTo(stoppedNames.contains(row.name()));
              assertThat(row.state()).isNotEqualTo(NodeState.UNKNOWN);
            });
  }
}
