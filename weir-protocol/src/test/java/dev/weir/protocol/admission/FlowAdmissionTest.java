package dev.weir.protocol.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.WritePriority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Runs open-loop traffic against a node that serves 50,000 requests per second in order. */
class FlowAdmissionTest {
  private static final long MS = 1_000_000;
  private static final long SERVICE_NANOS = 20_000;
  private static final long MAX_WAIT_NANOS = 950 * MS;
  private static final long MAX_WAITING_BYTES = 64 << 20;
  private static final FlowId HOT_TAG = new FlowId(WritePriority.NORMAL, "hot");
  private static final FlowId LOW = new FlowId(WritePriority.LOW, "node");

  private final SplittableRandom random = new SplittableRandom(1);
  private final FlowAdmission admission = new FlowAdmission(() -> MAX_WAITING_BYTES);
  private final PriorityQueue<TestRequest> runningRequests =
      new PriorityQueue<>(Comparator.comparingLong(request -> request.endNanos));
  private final List<Traffic> allTraffic = new ArrayList<>();
  private long nowNanos;
  private long nodeFreeNanos;
  private long syncNanos = 2 * MS;
  private long maxJitterNanos = MS;

  private final class Traffic {
    final FlowAdmission sender;
    final Supplier<FlowId> flows;
    final List<Long> latenciesNanos = new ArrayList<>();
    int requestsPerMs;
    int refusedCount;

    Traffic(FlowAdmission sender, int requestsPerMs, Supplier<FlowId> flows) {
      this.sender = sender;
      this.requestsPerMs = requestsPerMs;
      this.flows = flows;
      allTraffic.add(this);
    }

    long getP99Ms() {
      return latenciesNanos.stream().sorted().toList().get(latenciesNanos.size() * 99 / 100) / MS;
    }
  }

  private final class TestRequest extends FlowRequest {
    final Traffic traffic;
    final long arrivalNanos = nowNanos;
    long endNanos;

    TestRequest(Traffic traffic) {
      super(1_000, nowNanos + MAX_WAIT_NANOS, traffic.flows.get());
      this.traffic = traffic;
    }

    @Override
    protected void start(long startNanos) {
      nodeFreeNanos = Math.max(nodeFreeNanos, startNanos) + SERVICE_NANOS;
      endNanos = nodeFreeNanos + syncNanos + random.nextLong(maxJitterNanos);
      runningRequests.add(this);
    }

    @Override
    protected void refuse(FlowId fullFlow) {
      assertThat(nowNanos - arrivalNanos).isLessThanOrEqualTo(MAX_WAIT_NANOS + MS);
      traffic.refusedCount++;
    }
  }

  @Test
  void refusesAFloodedTagAndKeepsTheLatencyOfOthers() {
    Traffic vehicles = startVehicles(admission, 20);
    Traffic flood = new Traffic(admission, 100, () -> HOT_TAG);

    measureFor(3, 2);

    assertThat(vehicles.refusedCount).isZero();
    assertThat(vehicles.getP99Ms()).isLessThan(20);
    assertThat(flood.latenciesNanos.size()).isGreaterThan(2 * 28_000);
    assertThat(flood.refusedCount).isGreaterThan(2 * 60_000);
    assertThat(flood.getP99Ms()).isLessThan(500);
  }

  @Test
  void givesLowPriorityTheCapacityThatOtherClientsLeave() {
    Traffic vehicles = startVehicles(createAdmission(), 10);
    Traffic backlog = new Traffic(admission, 60, () -> LOW);
    measureFor(2, 2);
    assertThat(backlog.latenciesNanos.size()).isGreaterThan(2 * 38_000);
    assertThat(vehicles.getP99Ms()).isLessThan(15);

    vehicles.requestsPerMs = 45;
    measureFor(1, 2);

    assertThat(backlog.latenciesNanos.size()).isBetween(2 * 4_000, 2 * 6_000);
    assertThat(vehicles.getP99Ms()).isLessThan(15);
  }

  @Test
  void lowPriorityYieldsToAFloodedTag() {
    Traffic backlog = new Traffic(admission, 60, () -> LOW);
    measureFor(0, 1);
    Traffic flood = new Traffic(createAdmission(), 60, () -> HOT_TAG);

    measureFor(3, 2);

    assertThat(backlog.latenciesNanos.size()).isBetween(1, flood.latenciesNanos.size() / 50);
  }

  @Test
  void floodsOfTwoClientsConvergeToSimilarShares() {
    Traffic first = new Traffic(admission, 60, () -> HOT_TAG);
    measureFor(0, 1);
    Traffic second = new Traffic(createAdmission(), 60, () -> HOT_TAG);

    measureFor(10, 2);

    assertThat(second.latenciesNanos.size()).isGreaterThan(first.latenciesNanos.size() / 2);
  }

  @Test
  void lowPriorityUsesAnIdleNodeDespiteJitterAndASlowDisk() {
    syncNanos = 30 * MS;
    maxJitterNanos = 25 * MS;
    Traffic backlog = new Traffic(admission, 30, () -> LOW);

    measureFor(3, 2);

    assertThat(backlog.refusedCount).isZero();
    assertThat(backlog.latenciesNanos.size()).isGreaterThan(2 * 29_000);
  }

  @Test
  void servesABurstOfOneTagWithoutARefusal() {
    Traffic burst = new Traffic(admission, 20_000, () -> HOT_TAG);
    runMillisecond();
    burst.requestsPerMs = 0;

    measureFor(0, 1);

    assertThat(burst.latenciesNanos).hasSize(20_000);
  }

  @Test
  void startsRequestsOfSeveralFlowsInOrderAndForgetsThoseFlows() {
    var other = new FlowId(WritePriority.LOW, "other node");
    List<Integer> startedIndexes = new ArrayList<>();
    List<FlowRequest> running = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      int requestIndex = index;
      FlowId[] flowIds =
          index % 3 == 0 ? new FlowId[] {LOW, other} : new FlowId[] {index % 3 == 1 ? LOW : other};
      admission.submitRequest(
          new FlowRequest(1_000, MAX_WAIT_NANOS, flowIds) {
            @Override
            protected void start(long startNanos) {
              startedIndexes.add(requestIndex);
              running.add(this);
            }

            @Override
            protected void refuse(FlowId fullFlow) {}
          },
          0);
    }

    while (!running.isEmpty()) {
      admission.finishRequest(running.remove(random.nextInt(running.size())), 0);
      if (running.isEmpty() || random.nextBoolean()) {
        admission.startReadyRequests(0);
      }
    }

    assertThat(startedIndexes).hasSize(300);
    assertThat(startedIndexes.stream().filter(index -> index % 3 == 0).toList()).isSorted();
    admission.runTick(2_000 * MS);
    assertThat(admission.needsTick()).isFalse();
  }

  @Test
  void boundsTheQueueOfAStalledFlow() {
    nodeFreeNanos = 10_000 * MS;
    Traffic flood = new Traffic(admission, 100_000, () -> HOT_TAG);

    runMillisecond();

    assertThat(flood.refusedCount).isEqualTo(100_000 - 256 - (MAX_WAITING_BYTES >> 10));
  }

  private static FlowAdmission createAdmission() {
    return new FlowAdmission(() -> MAX_WAITING_BYTES);
  }

  private Traffic startVehicles(FlowAdmission sender, int requestsPerMs) {
    return new Traffic(
        sender, requestsPerMs, () -> new FlowId(WritePriority.NORMAL, random.nextInt(100_000)));
  }

  private void measureFor(int warmUpSeconds, int seconds) {
    for (int ms = 0; ms < 1_000 * (warmUpSeconds + seconds); ms++) {
      if (ms == 1_000 * warmUpSeconds) {
        for (Traffic traffic : allTraffic) {
          traffic.latenciesNanos.clear();
          traffic.refusedCount = 0;
        }
      }
      runMillisecond();
    }
  }

  private void runMillisecond() {
    for (Traffic traffic : allTraffic) {
      for (int count = 0; count < traffic.requestsPerMs; count++) {
        traffic.sender.submitRequest(new TestRequest(traffic), nowNanos);
      }
    }
    nowNanos += MS;
    while (!runningRequests.isEmpty() && runningRequests.element().endNanos <= nowNanos) {
      TestRequest request = runningRequests.remove();
      request.traffic.latenciesNanos.add(nowNanos - request.arrivalNanos);
      request.traffic.sender.completeRequest(request, 0, nowNanos);
    }
    allTraffic.forEach(traffic -> traffic.sender.runTick(nowNanos));
  }
}
