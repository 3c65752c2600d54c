package dev.weir.sim.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.request.range.ScanCursor;
import dev.weir.core.request.range.ScanQuery;
import dev.weir.core.store.Glob;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

public class ScanTest {
  private static final ScanFilter ALL_KEYS = createFilter(0, 16_383, "*", false);

  private static ScanFilter createFilter(
      int firstSlot, int lastSlot, String pattern, boolean isPersistentOnly) {
    return new ScanFilter(firstSlot, lastSlot, new Glob(pattern.getBytes(UTF_8)), isPersistentOnly);
  }

  public static Response<RangeResult> readFirstPage(SimulatedCluster cluster) {
    return readPage(cluster, 0, new ScanQuery(ALL_KEYS, null, 1));
  }

  private static Response<RangeResult> readPage(
      SimulatedCluster cluster, int hostIndex, ScanQuery query) {
    SimulatedHost host = cluster.getHost(hostIndex);
    var response = new Response<RangeResult>();
    host.getLoop()
        .execute(
            () -> host.getNode().getRanges().readRange(query, host.getLoop().getNanos(), response));
    return cluster.waitForResponse(response);
  }

  /** Reads each page through another coordinator. */
  private static List<String> readAllPages(SimulatedCluster cluster, ScanFilter filter, int limit) {
    List<String> entries = new ArrayList<>();
    ScanCursor cursor = null;
    for (int pageIndex = 0; ; pageIndex++) {
      RangeResult page =
          readPage(cluster, pageIndex % 3, new ScanQuery(filter, cursor, limit)).getResult();
      assertThat(page.entries()).hasSizeLessThanOrEqualTo(limit);
      entries.addAll(RangeReadTest.describeEntries(page));
      if (page.scanCursor() == null) {
        return entries;
      }
      cursor = ScanCursor.parseToken(page.scanCursor().encodeToken().getBytes(UTF_8), filter);
    }
  }

  @Test
  void mergesReplicasThatEachLackKeysOverwritesAndDeletes() {
    SimulatedCluster cluster = new RepairFixture(RepairFixture.configureThreeNodes()).cluster;
    var random = new SplittableRandom(1);
    Map<Key, WriteRequest> lastWrites = new HashMap<>();
    for (int sequence = 0; sequence < 600; sequence++) {
      int number = random.nextInt(150);
      Key key = Key.of(number == 0 ? "" : (number % 2 == 0 ? "{t}" : "k") + number);
      String padding = random.nextInt(40) == 0 ? "x".repeat(random.nextInt(500_000)) : "";
      byte[] value = random.nextInt(4) == 0 ? null : (sequence + padding).getBytes(UTF_8);
      long ttlSeconds = value != null && random.nextInt(3) == 0 ? 3600 : 0;
      var write =
          new WriteRequest(key, value, "writer".getBytes(UTF_8), sequence, null, ttlSeconds);
      SimulatedHost coordinator = RangeReadTest.excludeReplica(cluster, sequence / 200);
      assertThat(cluster.waitForResponse(cluster.submitWrite(coordinator, write)).getResult())
          .isEqualTo(WriteOutcome.OK);
      lastWrites.put(key, write);
    }

    assertScanSelects(cluster, lastWrites, ALL_KEYS, write -> true);
    assertScanSelects(
        cluster, lastWrites, createFilter(0, 16_383, "*", true), write -> write.ttlSeconds() == 0);
    assertScanSelects(
        cluster,
        lastWrites,
        createFilter(0, 16_383, "*7", false),
        write -> write.key().toString().endsWith("7"));
    assertScanSelects(
        cluster,
        lastWrites,
        createFilter(1_001, 9_001, "*", false),
        write -> write.key().getSlot() >= 1_001 && write.key().getSlot() <= 9_001);
  }

  private static void assertScanSelects(
      SimulatedCluster cluster,
      Map<Key, WriteRequest> lastWrites,
      ScanFilter filter,
      Predicate<WriteRequest> isSelected) {
    List<String> expected =
        lastWrites.values().stream()
            .filter(isSelected.and(write -> write.value() != null))
            .map(write -> write.key() + "=[" + new String(write.value(), UTF_8) + "]")
            .toList();
    for (int limit : List.of(1, 7, 1000)) {
      assertThat(readAllPages(cluster, filter, limit))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  /** Makes the first key of the second partition too large, and returns the other entries. */
  public static List<String> writeKeysAroundOversizedKey(SimulatedCluster cluster) {
    List<Key> keys = IntStream.range(0, 40).mapToObj(i -> Key.of("k" + i)).sorted().toList();
    Key largeKey = keys.stream().filter(key -> key.getSlot() >= 8_192).findFirst().orElseThrow();
    for (int i = 0; i < 9; i++) {
      var write =
          new WriteRequest(largeKey, new byte[1 << 20], ("w" + i).getBytes(UTF_8), 1, null, 0);
      cluster.waitForResponse(cluster.submitWrite(cluster.getHost(0), write)).getResult();
    }
    List<String> names =
        keys.stream().filter(it -> !it.equals(largeKey)).map(Key::toString).toList();
    names.forEach(name -> cluster.writeValue(cluster.getHost(0), name, "v"));
    cluster.waitUntilConverged();
    return names.stream().map(name -> name + "=[v]").toList();
  }

  public static byte[] getSkipToken(Response<?> refusal) {
    String message = refusal.getErrorMessage();
    return message.substring(message.lastIndexOf(' ') + 1).getBytes(UTF_8);
  }

  @Test
  void skipsNoKeyAfterAnOversizedKeyThatStartsAPartition() {
    SimulatedCluster cluster = new RepairFixture(RepairFixture.configureThreeNodes()).cluster;
    List<String> expected = writeKeysAroundOversizedKey(cluster);

    RangeResult first = readPage(cluster, 0, new ScanQuery(ALL_KEYS, null, 100)).getResult();
    Response<RangeResult> refusal =
        readPage(cluster, 0, new ScanQuery(ALL_KEYS, first.scanCursor(), 100));
    assertThat(refusal.getErrorCode()).isEqualTo(ErrorCode.TOOLARGE);
    ScanCursor cursor = ScanCursor.parseToken(getSkipToken(refusal), ALL_KEYS);
    RangeResult last = readPage(cluster, 0, new ScanQuery(ALL_KEYS, cursor, 100)).getResult();

    assertThat(Stream.of(first, last).flatMap(it -> RangeReadTest.describeEntries(it).stream()))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void refusesTheCursorOfAnotherCluster() {
    SimulatedCluster cluster = new RepairFixture(RepairFixture.configureThreeNodes()).cluster;
    var cursor = new ScanCursor(cluster.getView().getClusterId() + 1, ALL_KEYS, 0, null);

    assertThat(readPage(cluster, 0, new ScanQuery(ALL_KEYS, cursor, 1)).getErrorCode())
        .isEqualTo(ErrorCode.ERR);
  }
}
