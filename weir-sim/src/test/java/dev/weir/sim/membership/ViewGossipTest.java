package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.cluster.membership.DataLossCheck;
import dev.weir.core.cluster.membership.Membership;
import dev.weir.core.cluster.membership.OperationResult;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Voter;
import dev.weir.sim.SimulatedProcess;
import dev.weir.sim.TestProcesses;
import dev.weir.sim.runtime.SimulatedNetwork;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs only membership, so that many nodes fit. Larger sizes: journal/runs/membership.md. */
class ViewGossipTest {
  private static final int NODE_COUNT = Integer.getInteger("gossip.nodes", 150);
  private static final int PARTITION_COUNT = Integer.getInteger("gossip.partitions", 512);

  private record GossipNode(
      SimulatedProcess process, Membership membership, ClusterOperations operations) {}

  private final Simulator simulator = new Simulator(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulator);

  private GossipNode startNode(int index) {
    var process = TestProcesses.startProcess(simulator, network, index);
    var membership = new Membership(process.context());
    var operations =
        new ClusterOperations(
            process.context(),
            membership,
            new DataLossCheck() {
              @Override
              public CompletableFuture<List<String>> listRisks(ClusterView view, NodeId node) {
                throw new AssertionError("no node is removed");
              }

              @Override
              public CompletableFuture<List<String>> listMoveRisks(
                  ClusterView view, NodeDescriptor successor) {
                throw new AssertionError("no node is moved");
              }
            },
            view -> new CompletableFuture<>());
    membership.start();
    operations.start();
    return new GossipNode(process, membership, operations);
  }

  private OperationResult waitForResult(CompletableFuture<OperationResult> result) {
    assertThat(simulator.tryRunUntil(result::isDone, ClusterDriver.TIMEOUT)).isTrue();
    return result.join();
  }

  @Test
  void changeReachesEveryNodeWithConstantTrafficWhileAFifthIsDown() {
    List<GossipNode> nodes =
        IntStream.range(0, NODE_COUNT).mapToObj(this::startNode).collect(Collectors.toList());
    ClusterOperations operations = nodes.get(NODE_COUNT - 1).operations();
    waitForResult(operations.initCluster(NODE_COUNT, PARTITION_COUNT, false));
    simulator.runFor(Duration.ofSeconds(5));
    List<Voter> voters = nodes.get(0).membership().getView().getControl().voters();
    for (GossipNode node : List.copyOf(nodes.subList(0, NODE_COUNT - 1))) {
      NodeId id = node.process().context().selfId();
      if (simulator.getRandom().nextInt(5) == 0
          && voters.stream().noneMatch(it -> it.node().equals(id))) {
        node.process().crash(true);
        nodes.remove(node);
      }
    }
    network.setConditions(new SimulatedNetwork.Conditions(0.01, 0, 1, 20));
    long startBytes = network.getSentBytes(TrafficClass.CONTROL);
    long startNanos = simulator.getNanos();

    long epoch = waitForResult(operations.hangTransfers(null, 1)).epoch();
    long commandMs = (simulator.getNanos() - startNanos) / 1_000_000;
    boolean reachedAll =
        simulator.tryRunUntil(
            () ->
                nodes.stream()
                    .allMatch(node -> node.membership().getDurableView().getEpoch() >= epoch),
            Duration.ofSeconds(5));

    long bytesPerNode = (network.getSentBytes(TrafficClass.CONTROL) - startBytes) / nodes.size();
    System.out.printf(
        "%d live nodes: committed after %d ms, durable on all after %d ms, %d bytes per node%n",
        nodes.size(), commandMs, (simulator.getNanos() - startNanos) / 1_000_000, bytesPerNode);
    assertThat(reachedAll).isTrue();
    assertThat(bytesPerNode).isLessThan(1_000);
  }
}
