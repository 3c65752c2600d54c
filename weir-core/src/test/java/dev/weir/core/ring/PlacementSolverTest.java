package dev.weir.core.ring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
class PlacementSolverTest {
  private static TestRing createRing(int nodeCount, int zoneCount, int nodesPerHost) {
    return new TestRing(
        nodeCount, zoneCount, nodesPerHost, PlacementSolver.getDefaultPartitionCount(nodeCount));
  }

  private static void assertBalanced(TestRing ring) {
    IntSummaryStatistics replicas = ring.countOccurrences(Placement::replicas);
    IntSummaryStatistics first = ring.countOccurrences(it -> it.replicas().subList(0, 1));
    for (IntSummaryStatistics counts : List.of(replicas, first)) {
      assertThat((double) counts.getMin()).isGreaterThanOrEqualTo(0.9 * counts.getAverage());
      assertThat((double) counts.getMax()).isLessThanOrEqualTo(1.1 * counts.getAverage());
    }
    assertThat(ring.countPeers().getMax()).isLessThanOrEqualTo(16);
  }

  private static void assertSpread(TestRing ring, Function<NodeDescriptor, String> getDomain) {
    ClusterView view = ring.getView();
    long domainCount =
        view.getMembers().stream().map(Member::descriptor).map(getDomain).distinct().count();
    for (Placement placement : view.getPlacements()) {
      long count =
          placement.replicas().stream()
              .map(it -> getDomain.apply(view.getMember(it).descriptor()))
              .distinct()
              .count();
      assertThat(count).as("domains of %s", placement).isEqualTo(Math.min(3, domainCount));
    }
  }

  @Property(seed = "1", tries = 25)
  void newRingIsBalancedAndSpread(
      @ForAll @IntRange(min = 1, max = 12) int hostsPerZone,
      @ForAll @IntRange(min = 1, max = 5) int zoneCount,
      @ForAll @IntRange(min = 3, max = 4) int nodesPerHost) {
    TestRing ring = createRing(hostsPerZone * zoneCount * nodesPerHost, zoneCount, nodesPerHost);

    assertBalanced(ring);
    assertSpread(ring, NodeDescriptor::host);
    assertSpread(ring, NodeDescriptor::zone);
    assertThat(ring.countOccurrences(Placement::replicas).getMin()).isGreaterThanOrEqualTo(64);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "5, 1", "6, 3", "11, 1"})
  void defaultRingStaysBalancedAfterGrowingTwentyFold(int nodeCount, int zoneCount) {
    TestRing ring = createRing(nodeCount, zoneCount, 1);

    List.of(1, 2, 4, 6, 6).forEach(factor -> ring.addNodes(factor * nodeCount));

    IntSummaryStatistics replicas = ring.countOccurrences(Placement::replicas);
    assertThat(replicas.getCount()).isEqualTo(20L * nodeCount);
    assertThat((double) replicas.getMin()).isGreaterThanOrEqualTo(0.9 * replicas.getAverage());
    assertThat((double) replicas.getMax()).isLessThanOrEqualTo(1.1 * replicas.getAverage());
    assertThat(ring.countPeers().getMax()).isLessThanOrEqualTo(16);
    assertSpread(ring, NodeDescriptor::zone);
  }

  @Test
  void slotRangeOfNewRingHasFewFirstReplicas() {
    List<Placement> placements = createRing(120, 3, 1).getView().getPlacements();

    assertThat(placements.stream().limit(placements.size() / 12).map(it -> it.replicas().get(0)))
        .satisfies(firstReplicas -> assertThat(Set.copyOf(firstReplicas)).hasSizeLessThan(20));
  }

  /** A negative change removes a node; another adds up to 3. */
  @Property(seed = "1", tries = 25)
  void changesKeepTheBalanceAndMoveLittle(
      @ForAll @IntRange(min = 9, max = 80) int nodeCount,
      @ForAll @Size(min = 1, max = 6) List<@IntRange(min = -99, max = 99) Integer> changes) {
    TestRing ring = createRing(nodeCount, 1, 1);
    for (int change : changes) {
      List<Member> members = ring.getView().getMembers();
      int changedCount = change < 0 ? 1 : 1 + change % 3;
      double minimumMoveCount = changedCount * ring.getMeanLoad();
      int movedCount =
          change < 0
              ? ring.removeNode(members.get(-change % members.size()).id())
              : ring.addNodes(changedCount);

      assertBalanced(ring);
      assertThat((double) movedCount).isLessThanOrEqualTo(2.5 * minimumMoveCount);
      assertThat(ring.changeMembers(ring.getView().getMembers())).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"120, 1, 1", "120, 3, 1", "120, 3, 4", "1008, 3, 8"})
  void largeRingStaysBalancedWhenItGrowsByHalf(int nodeCount, int zoneCount, int nodesPerHost) {
    TestRing ring = createRing(nodeCount, zoneCount, nodesPerHost);
    assertBalanced(ring);

    int movedCount = ring.addNodes(nodeCount / 2);

    assertBalanced(ring);
    assertSpread(ring, NodeDescriptor::host);
    assertSpread(ring, NodeDescriptor::zone);
    assertThat((double) movedCount).isLessThanOrEqualTo(1.5 * ring.getMeanLoad() * nodeCount / 2);
  }

  @Test
  void fallbacksAreNearAndGiveEachZoneTwoHolders() {
    TestRing ring = createRing(120, 3, 1);
    ring.addNodes(3);

    for (Placement placement : ring.getView().getPlacements()) {
      assertThat(placement.fallbacks())
          .hasSize(4)
          .doesNotHaveDuplicates()
          .doesNotContainAnyElementsOf(placement.replicas());
      ClusterView view = ring.getView();
      assertThat(view.getPeers(placement.replicas().get(0))).contains(placement.fallbacks().get(0));
      assertThat(
              view.getHolders().listHolders(placement).stream()
                  .collect(
                      Collectors.groupingBy(
                          it -> view.getMember(it).descriptor().zone(), Collectors.counting()))
                  .values())
          .containsExactlyInAnyOrder(2L, 2L, 3L);
    }
    IntSummaryStatistics counts = ring.countOccurrences(it -> it.fallbacks().subList(0, 1));
    assertThat(ring.getView().getMembers())
        .allSatisfy(
            it ->
                assertThat(ring.getView().getHolders().findRelatedNodes(it.id()))
                    .hasSizeLessThanOrEqualTo(23));
    assertThat(counts.getMin()).isPositive();
    assertThat((double) counts.getMax()).isLessThan(2 * counts.getAverage());
  }

  @Test
  void separatesZonesAtTheCostOfBalanceInASmallCluster() {
    assertSpread(createRing(4, 3, 1), NodeDescriptor::zone);
  }

  @Test
  void firstNodeOfAThirdZoneDoesNotReceiveEveryPartition() {
    TestRing ring = createRing(40, 2, 1);
    var node = new NodeDescriptor(new NodeId("first"), "other", 7400, "third");

    ring.changeMembers(RingOrder.insertNodes(ring.getView(), List.of(node)));

    assertBalanced(ring);
  }
}
