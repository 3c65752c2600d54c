package dev.weir.sim.range;

import static dev.weir.sim.RepairFixture.configureThreeNodes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.range.RangeCoordinator;
import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RangeReadTest {
  private static final String TAG = "{17}";
  private static final int WRITE_MESSAGE_ID = 1;
  private static final int RANGE_MESSAGE_ID = 112;
  private static final int LIST_MESSAGE_ID = 118;

  private RepairFixture fixture;
  private SimulatedCluster cluster;

  private void startCluster(SimulatedCluster.Builder builder) {
    fixture = new RepairFixture(builder);
    cluster = fixture.cluster;
  }

  private static String getKey(int number) {
    return "%s:%05d".formatted(TAG, number);
  }

  private Response<RangeResult> submitPage(
      SimulatedHost coordinator, String tag, boolean isReversed, Key afterKey, int limit) {
    return submitPage(
        coordinator, tag, isReversed, afterKey, limit, coordinator.getLoop().getNanos());
  }

  private Response<RangeResult> submitPage(
      SimulatedHost coordinator,
      String tag,
      boolean isReversed,
      Key afterKey,
      int limit,
      long receivedNanos) {
    Key tagKey = Key.of(tag);
    KeyRange range = KeyRange.ofPrefix(tagKey.getOrderHash(), new byte[0], isReversed);
    var query = new RangeQuery(tagKey, range.startAfter(afterKey), limit);
    var response = new Response<RangeResult>();
    RangeCoordinator ranges = coordinator.getNode().getRanges();
    coordinator.getLoop().execute(() -> ranges.readRange(query, receivedNanos, response));
    return response;
  }

  private Response<RangeResult> submitFirstPage(String tag) {
    return submitPage(fixture.first, tag, false, null, 10);
  }

  static List<String> describeEntries(RangeResult page) {
    return page.entries().stream()
        .map(entry -> entry.key() + "=" + SimulatedCluster.decodeValues(entry.result().siblings()))
        .toList();
  }

  private static List<String> readAllPages(Function<Key, RangeResult> pageReader) {
    List<String> entries = new ArrayList<>();
    Key lastKey = null;
    do {
      RangeResult page = pageReader.apply(lastKey);
      entries.addAll(describeEntries(page));
      lastKey = page.lastKey();
    } while (lastKey != null);
    return entries;
  }

  private static List<String> describeValues(
      NavigableMap<String, String> values, boolean isReversed) {
    return (isReversed ? values.descendingMap() : values)
        .entrySet().stream().map(entry -> entry.getKey() + "=[" + entry.getValue() + "]").toList();
  }

  private void assertEveryCoordinatorReads(NavigableMap<String, String> expected, int limit) {
    for (SimulatedHost coordinator : cluster.getHosts()) {
      for (boolean isReversed : List.of(false, true)) {
        List<String> entries =
            readAllPages(
                afterKey -> {
                  RangeResult page =
                      cluster
                          .waitForResponse(
                              submitPage(coordinator, TAG, isReversed, afterKey, limit))
                          .getResult();
                  assertThat(page.entries()).hasSizeLessThanOrEqualTo(limit);
                  return page;
                });
        assertThat(entries).isEqualTo(describeValues(expected, isReversed));
      }
    }
  }

  /** Returns a coordinator whose writes never reach the replica at {@code hostIndex}. */
  static SimulatedHost excludeReplica(SimulatedCluster cluster, int hostIndex) {
    NodeId excluded = cluster.getHost(hostIndex).getId();
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id == WRITE_MESSAGE_ID
                    ? !receiver.equals(excluded)
                    : id < RepairFixture.DESCRIBE_MESSAGE_ID
                        || id > RepairFixture.HINT_OFFER_MESSAGE_ID);
    return cluster.getHost((hostIndex + 1) % 3);
  }

  @Test
  void mergesReplicasThatEachLackKeysOverwritesAndDeletes() {
    startCluster(configureThreeNodes());
    var random = new SplittableRandom(1);
    var expected = new TreeMap<String, String>();
    for (int sequence = 0; sequence < 450; sequence++) {
      String key = getKey(random.nextInt(150));
      // Some values fill a page, and some exceed one.
      String padding = random.nextInt(20) == 0 ? "x".repeat(random.nextInt(500_000)) : "";
      String value = random.nextInt(3) == 0 ? null : sequence + padding;
      assertThat(
              cluster
                  .waitForResponse(
                      submitWrite(excludeReplica(cluster, sequence / 150), key, value, sequence, 0))
                  .getResult())
          .isEqualTo(WriteOutcome.OK);
      expected.compute(key, (unused, oldValue) -> value);
    }
    assertThat(cluster.getHosts())
        .allMatch(
            host ->
                expected.keySet().stream().anyMatch(key -> fixture.getValues(host, key).isEmpty()));

    assertEveryCoordinatorReads(expected, 7);
    assertEveryCoordinatorReads(expected, 1000);
  }

  private Response<WriteOutcome> submitWrite(
      SimulatedHost coordinator, String key, String value, long sequence, long ttlSeconds) {
    byte[] bytes = value == null ? null : value.getBytes(UTF_8);
    return cluster.submitWrite(
        coordinator,
        new WriteRequest(Key.of(key), bytes, "writer".getBytes(UTF_8), sequence, null, ttlSeconds));
  }

  @Test
  void longRunOfExpiredKeysGivesAnEmptyPageWithACursor() {
    startCluster(configureThreeNodes());
    cluster.getHosts().forEach(host -> host.getStore().pauseMaintenance());
    for (int number = 0; number < 9000; number++) {
      Response<WriteOutcome> write = submitWrite(fixture.first, getKey(number), "old", 1, 1);
      if (number % 200 == 199) {
        cluster.waitForResponse(write).getResult();
      }
    }
    cluster.writeValue(fixture.first, getKey(9000), "live");
    fixture.runSeconds(5);

    RangeResult first = cluster.waitForResponse(submitFirstPage(TAG)).getResult();
    RangeResult second =
        cluster
            .waitForResponse(submitPage(fixture.first, TAG, false, first.lastKey(), 10))
            .getResult();

    assertThat(first.entries()).isEmpty();
    assertThat(describeEntries(second)).containsExactly(getKey(9000) + "=[live]");
  }

  @Test
  void isHedgedPastAStalledDiskAndRefusedWithoutACaughtUpQuorum() {
    startCluster(configureThreeNodes());
    fixture.disableExchange();
    fixture.storeKeys(TAG, 1, fixture.second, fixture.third);
    fixture.second.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    Response<RangeResult> hedged = submitFirstPage(TAG);
    cluster.runUntil(hedged::isDone, Duration.ofMillis(30));
    assertThat(describeEntries(hedged.getResult())).containsExactly(TAG + "0=[writer:1]");

    fixture.second.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    fixture.second.replaceDisk(new DiskImage());
    fixture.third.crash();
    fixture.second.start();
    fixture.runSeconds(10);

    assertThat(cluster.waitForResponse(submitFirstPage(TAG)).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void stalledReadsOfOnePartitionDelayNeitherWritesNorOtherPartitions() {
    startCluster(configureThreeNodes());
    String otherTag =
        IntStream.range(0, 100)
            .mapToObj(number -> "{" + number + "}")
            .filter(tag -> fixture.getPartitionIndex(tag) != fixture.getPartitionIndex(TAG))
            .findFirst()
            .orElseThrow();
    cluster
        .getNetwork()
        .setFrameFilter((sender, receiver, id) -> id != RANGE_MESSAGE_ID && id != LIST_MESSAGE_ID);
    List<Response<RangeResult>> stalled =
        Stream.generate(() -> submitFirstPage(TAG)).limit(10_000).toList();
    fixture.runSeconds(0.6);
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> true);

    Response<WriteOutcome> write = cluster.submitWrite(fixture.first, getKey(1), "value");
    Response<RangeResult> other = submitFirstPage(otherTag);
    cluster.runUntil(() -> write.isSuccess() && other.isSuccess(), Duration.ofMillis(50));

    fixture.runSeconds(1);
    assertThat(stalled).allMatch(Response::isDone);
    assertThat(stalled).filteredOn(read -> read.getErrorCode() != ErrorCode.OVERLOADED).hasSize(4);
  }

  /** In a pipeline, the deadline of a range read starts with the slow write that it waited for. */
  @Test
  void readsPastHalfOfTheirTimeoutStillWaitForTheirTurn() {
    startCluster(configureThreeNodes());
    long receivedNanos = fixture.first.getLoop().getNanos();
    fixture.runSeconds(1);

    List<Response<RangeResult>> reads =
        Stream.generate(() -> submitPage(fixture.first, TAG, false, null, 10, receivedNanos))
            .limit(16)
            .toList();

    assertThat(reads).allMatch(read -> cluster.waitForResponse(read).isSuccess());
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("range.seeds", 3));
  }

  /** Each failed request is repeated, so every key has one known value at each read. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void showsEveryAcknowledgedWriteDuringATransferWithPowerLosses(long seed) {
    startCluster(SimulatedCluster.builder().seed(seed).nodeCount(5).partitionCount(4));
    var random = new SplittableRandom(seed);
    NodeId leaving = cluster.getPlacement(TAG).replicas().get(random.nextInt(3));
    List<SimulatedHost> staying =
        cluster.getHosts().stream().filter(host -> !host.getId().equals(leaving)).toList();
    var expected = new TreeMap<String, String>();
    for (int step = 0; cluster.getPlacement(TAG).isOwner(leaving); step++) {
      assertThat(step).as("steps until the transfer commits").isLessThan(20_000);
      if (step % 40 == 0 && step <= 120) {
        cluster.getHosts().forEach(SimulatedHost::start);
        fixture.waitUntilCaughtUp();
        staying.get(random.nextInt(staying.size())).cutPower();
      } else if (step == 100) {
        cluster.callNode(
            cluster.getHost(leaving),
            node -> node.getOperations().removeNode(leaving, false, false));
      } else if (step == 160) {
        cluster.getHosts().forEach(SimulatedHost::start);
      }
      List<SimulatedHost> running = staying.stream().filter(SimulatedHost::isRunning).toList();
      Supplier<SimulatedHost> coordinator = () -> running.get(random.nextInt(running.size()));
      int sequence = step;
      String key = getKey(random.nextInt(40));
      String value = random.nextInt(3) == 0 ? null : "value" + step;
      retryRequest(
          () -> submitWrite(coordinator.get(), key, value, sequence, 0), WriteOutcome.OK::equals);
      expected.compute(key, (unused, oldValue) -> value);
      boolean isReversed = random.nextBoolean();
      assertThat(
              readAllPages(
                  afterKey ->
                      retryRequest(
                          () -> submitPage(coordinator.get(), TAG, isReversed, afterKey, 12),
                          page -> true)))
          .isEqualTo(describeValues(expected, isReversed));
    }
  }

  private <T> T retryRequest(Supplier<Response<T>> request, Predicate<T> isAccepted) {
    for (int attempt = 0; attempt < 100; attempt++) {
      Response<T> response = cluster.waitForResponse(request.get());
      if (response.isSuccess() && isAccepted.test(response.getResult())) {
        return response.getResult();
      }
      fixture.runSeconds(0.2);
      cluster.getHosts().forEach(SimulatedHost::start);
    }
    throw new AssertionError("no success in 100 attempts");
  }

  @Test
  void failsLongBeforeItsDeadlineWhileTwoReplicasAreSilent() {
    startCluster(configureThreeNodes());
    NodeId isolatedId = fixture.first.getId();
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) -> sender.equals(isolatedId) == receiver.equals(isolatedId));
    fixture.runSeconds(3);

    Response<RangeResult> read = submitFirstPage(TAG);
    cluster.runUntil(read::isDone, Duration.ofMillis(100));

    assertThat(read.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void replicaThatHoldsEveryValueAsksNoOtherForValues() {
    startCluster(configureThreeNodes());
    cluster.writeValue(fixture.first, getKey(1), "value");
    fixture.runSeconds(1);
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) -> id != RANGE_MESSAGE_ID || sender.equals(receiver));

    RangeResult page = cluster.waitForResponse(submitFirstPage(TAG)).getResult();

    assertThat(describeEntries(page)).containsExactly(getKey(1) + "=[value]");
  }
}
