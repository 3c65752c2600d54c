package dev.weir.sim.backup;

import static dev.weir.sim.RepairFixture.configureThreeNodes;
import static dev.weir.sim.RepairFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.Export;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.feed.ChangeFeedTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup exports during faults, and whether it waits for a node that it does not need. */
class BackupFaultTest {
  private static final String KEY = "vehicle";
  private static final Set<Integer> BACKUP_MESSAGE_IDS = Set.of(113, 115, 116, 122, 125);
  private static final int HINT_OFFER_MESSAGE_ID = 80;
  private static final int WRITE_BACK_MESSAGE_ID = 127;
  private static final long CHECK_ID = 1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exportWaitsUntilTheWriteIsSynced(boolean readsPart) {
    var source = new RepairFixture(configureThreeNodes());
    List<SimulatedHost> hosts = source.cluster.getHosts();
    hosts.forEach(host -> host.getDisk().setSyncLatency(Duration.ofMillis(500)));
    source.storeState(
        KEY,
        createWrite("writer", 1, source.getNowMs()),
        source.first,
        source.second,
        source.third);
    source.runSeconds(0.01);

    assertThat(exportValues(source, readsPart)).containsExactly("writer:1");

    assertThat(countDurableCopies(source)).isGreaterThanOrEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeOnOneReplicaIsWrittenBackBeforeItsExport(boolean readsPart) {
    var source = new RepairFixture(configureThreeNodes());
    source.disableExchange();
    source.storeState(KEY, createWrite("writer", 1, source.getNowMs()), source.first);
    source.runSeconds(0.01);

    assertThat(exportValues(source, readsPart)).containsExactly("writer:1");

    assertThat(countDurableCopies(source)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void incrementFailsOnlyAfterTheLossOfAnExportedSoleCopy(boolean hasFullDisks) {
    var source = new RepairFixture(configureThreeNodes());
    List<SimulatedHost> peers = List.of(source.second, source.third);
    ChangeQuery query = new ChangeQuery(ChangeFeedTest.ALL_KEYS, null, false, 1, 0).toBackupQuery();
    query = query.withCursor(readChanges(source, query).getResult().cursor(), 0);
    if (hasFullDisks) {
      peers.forEach(host -> host.getDisk().setCondition(SimulatedDisk.Condition.FULL));
    }
    source.storeState(KEY, createWrite("writer", 1, source.getNowMs()), source.first);
    source.runSeconds(0.01);
    Export<KeyState> export = exportState(source, /* readsPart= */ true);
    assertThat(SimulatedCluster.decodeValues(export.content().versions()))
        .containsExactly("writer:1");
    query = confirmExport(source, query, export);

    source.first.cutPower();
    source.first.replaceDisk(new DiskImage());
    peers.forEach(host -> host.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY));
    source.first.start();
    source.cluster.waitUntilConverged();

    assertThat(source.cluster.readValues(source.second, KEY).isEmpty()).isEqualTo(hasFullDisks);
    Response<ChangeResult> increment = readChanges(source, query);
    if (hasFullDisks) {
      assertThat(increment.getErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
    } else {
      assertThat(increment.getResult().states()).hasSize(1);
    }
  }

  /** The backup itself succeeds, because it may be the last copy. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void incrementFailsAfterTheLossOfASoleCopyIfDisksGotSpaceDuringTheExport(
      boolean readsPart, boolean isLostDuringExport) {
    var source = new RepairFixture(configureThreeNodes());
    source.disableExchange();
    List<SimulatedHost> peers = List.of(source.second, source.third);
    ChangeQuery query = new ChangeQuery(ChangeFeedTest.ALL_KEYS, null, false, 1, 0).toBackupQuery();
    query = query.withCursor(readChanges(source, query).getResult().cursor(), 0);
    peers.forEach(host -> host.getDisk().setCondition(SimulatedDisk.Condition.FULL));
    source.storeState(KEY, createWrite("writer", 1, source.getNowMs()), source.first);
    source.runSeconds(0.01);
    Export<KeyState> export = exportState(source, readsPart);
    assertThat(SimulatedCluster.decodeValues(export.content().versions()))
        .containsExactly("writer:1");
    peers.forEach(host -> host.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY));
    query = isLostDuringExport ? query : confirmExport(source, query, export);

    source.first.cutPower();
    source.first.replaceDisk(new DiskImage());
    source.first.start();
    source.cluster.getNetwork().heal();
    source.cluster.waitUntilConverged();
    query = isLostDuringExport ? confirmExport(source, query, export) : query;

    assertThat(source.cluster.readValues(source.second, KEY)).isEmpty();
    assertThat(readChanges(source, query).getErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  private static ChangeQuery confirmExport(
      RepairFixture source, ChangeQuery query, Export<?> export) {
    ChangeQuery confirmation =
        query.toConfirmationQuery(
            export.soleHolders(), source.second.getNode().getBackup().getStampMs());
    return query.withCursor(readChanges(source, confirmation).getResult().cursor(), 0);
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "31000, false"})
  void incrementYieldsOnlyInTheFirstHalfOfTheRetention(long previousAgeMs, boolean expectsYield) {
    var source = new RepairFixture(configureThreeNodes().setting("changes.retention_ms", "60000"));
    source.runSeconds(35);
    long nowMs = source.first.getNode().getBackup().getStampMs();
    var entry = new KeyEntry(Key.of(KEY), createWrite("writer", 1, nowMs - 1));
    var page = new BackupPage(List.of(entry), null);

    source.cluster.callNode(
        source.first, node -> node.getBackup().awaitAdmission(page, nowMs, nowMs - previousAgeMs));

    assertThat(source.first.getNode().getScheduler().getStatus().classes())
        .filteredOn(it -> it.workClass() == WorkClass.BACKUP)
        .singleElement()
        .matches(it -> it.admittedBytes() > 0 == expectsYield);
  }

  private static Response<ChangeResult> readChanges(RepairFixture source, ChangeQuery query) {
    return source.cluster.waitForResponse(ChangeFeedTest.submitQuery(source.second, query));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastCopyIsExportedBesideFullAndDeadReplica(boolean readsPart) {
    RepairFixture source = createLastCopy();
    source.second.getDisk().setCondition(SimulatedDisk.Condition.FULL);

    assertThat(exportValues(source, readsPart)).containsExactly("writer:1");

    assertThat(source.cluster.getDurableValues(source.second, KEY)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unansweredWriteBackBesideDeadReplicaFailsExport(boolean readsPart) {
    RepairFixture source = createLastCopy();
    source.cluster.getNetwork().setFrameFilter((from, to, id) -> id != WRITE_BACK_MESSAGE_ID);

    assertThatThrownBy(() -> exportValues(source, readsPart)).hasMessageContaining("no quorum");
  }

  private static RepairFixture createLastCopy() {
    var source = new RepairFixture(configureThreeNodes());
    source.disableExchange();
    source.storeState(KEY, createWrite("writer", 1, source.getNowMs()), source.first, source.third);
    source.runSeconds(0.01);
    source.third.crash();
    return source;
  }

  @Test
  void pagesDoNotWaitForHealthyNodeThatAnswersNone() {
    var source = new RepairFixture(configureThreeNodes());
    SimulatedCluster cluster = source.cluster;
    cluster.writeValue(source.first, KEY, "value");
    var body =
        new RestorePage(
            new BackupPage(List.of(new KeyEntry(Key.of(KEY), createWrite("other", 1, 1))), null),
            new BackupSource(1, 0, BackupSource.NO_OFFSET));
    for (SimulatedHost blocked : List.of(source.second, source.third)) {
      cluster
          .getNetwork()
          .setFrameFilter(
              (from, to, id) -> !to.equals(blocked.getId()) || !BACKUP_MESSAGE_IDS.contains(id));
      long startMs = source.getNowMs();
      for (int pageIndex = 0; pageIndex < 10; pageIndex++) {
        assertThat(exportValues(source, pageIndex % 2 == 0)).contains("value");
        cluster.callNode(
            source.first,
            node ->
                node.getBackup()
                    .restoreEntries(cluster.getView(), source.getPartitionIndex(KEY), body));
      }
      assertThat(source.getNowMs() - startMs).as("simulated time").isLessThan(3_000);
      source.runSeconds(25);
    }
  }

  @Test
  void hintedWriteIsGapUntilItsDelivery() {
    RepairFixture source = createFiveNodes();
    SimulatedCluster cluster = source.cluster;
    List<SimulatedHost> replicas = cluster.getReplicas(KEY);
    List<SimulatedHost> minority = List.of(replicas.get(0), cluster.getFallbacks(KEY).get(0));
    isolateHosts(cluster, minority);
    source.runSeconds(3);
    assertThat(cluster.writeValue(minority.get(0), KEY, "value")).isEqualTo(WriteOutcome.HINTED);

    for (int attempt = 0; attempt < 20; attempt++) {
      assertThat(hasGap(source, replicas.get(1))).isTrue();
      assertThat(hasGap(source, replicas.get(0))).isTrue();
    }
    cluster.getNetwork().heal();
    source.waitUntil(() -> !hasGap(source, replicas.get(1)), Duration.ofSeconds(30));

    assertThat(countDurableCopies(source)).isGreaterThanOrEqualTo(2);
  }

  /** Indexes 0 to 2 are the key's replicas, and the others its fallbacks. */
  @ParameterizedTest
  @CsvSource({"0, 3, false", "3, 0, false", "3, 4, false", "0, 3, true", "3, 0, true"})
  void lastCopyOnStoppedNodeIsGapAfterTheLossOfItsPartner(
      int lostIndex, int stoppedIndex, boolean isRemoved) {
    RepairFixture source = createFiveNodes();
    SimulatedCluster cluster = source.cluster;
    List<SimulatedHost> holders = new ArrayList<>(cluster.getReplicas(KEY));
    holders.addAll(cluster.getFallbacks(KEY));
    SimulatedHost lost = holders.get(lostIndex);
    SimulatedHost stopped = holders.get(stoppedIndex);
    SimulatedHost coordinator = holders.get(1);
    isolateHosts(cluster, List.of(lost, stopped));
    source.runSeconds(3);
    assertThat(cluster.writeValue(stopped, KEY, "value")).isEqualTo(WriteOutcome.HINTED);
    lost.crash();
    stopped.crash();
    cluster.getNetwork().heal();
    if (isRemoved) {
      source.runSeconds(5);
      cluster.callNode(
          coordinator, node -> node.getOperations().removeNode(lost.getId(), true, true, false));
    } else {
      lost.replaceDisk(new DiskImage());
      lost.start();
    }

    for (int attempt = 0; attempt < 15; attempt++) {
      source.runSeconds(1);
      assertThat(hasGap(source, coordinator)).as("gap at attempt=%d", attempt).isTrue();
    }
    stopped.start();
    source.waitUntil(() -> !hasGap(source, coordinator), Duration.ofSeconds(60));

    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("value");
  }

  @Test
  void replacedDiskLeavesNoGapWhileAllNodesRun() {
    RepairFixture source = createFiveNodes();
    source.cluster.writeValue(source.first, KEY, "value");
    source.second.crash();
    source.second.replaceDisk(new DiskImage());
    source.second.start();

    source.waitUntil(() -> !hasGap(source, source.first), Duration.ofSeconds(15));
  }

  @Test
  void oneStoppedNodeLeavesNoGapDuringATransfer() {
    var source =
        new RepairFixture(configureThreeNodes().setting("scheduler.max_bytes_per_second", "65536"));
    startSlowTransfer(source);
    source.second.crash();

    boolean hasGap = true;
    for (int attempt = 0; attempt < 15 && hasGap; attempt++) {
      source.runSeconds(1);
      hasGap = hasGap(source, source.first);
    }

    assertThat(hasGap).as("gap while 1 node is down").isFalse();
  }

  /** Index 0 stops a replica of the key, and index 3 a fallback. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void oneStoppedNodeLeavesNoGap(int holderIndex) {
    RepairFixture source = createFiveNodes();
    SimulatedCluster cluster = source.cluster;
    List<SimulatedHost> holders = new ArrayList<>(cluster.getReplicas(KEY));
    holders.addAll(cluster.getFallbacks(KEY));
    holders.get(holderIndex).crash();
    source.runSeconds(3);
    source.repeatTask(
        50,
        () -> cluster.submitWrite(holders.get(1), "{" + KEY + "}" + source.getNowMs(), "value"));
    source.runSeconds(1);

    source.waitUntil(() -> !hasGap(source, holders.get(1)), Duration.ofSeconds(15));
  }

  @Test
  void checksBesideStoppedReplicaListEachSpareCopyAtMostOnce() {
    RepairFixture source = createFiveNodes();
    SimulatedCluster cluster = source.cluster;
    List<SimulatedHost> replicas = cluster.getReplicas(KEY);
    replicas.get(0).crash();
    source.runSeconds(3);
    for (int index = 0; index < 1_000; index++) {
      cluster.writeValue(replicas.get(1), "{" + KEY + "}" + index, "value");
    }
    source.runSeconds(3);
    assertThat(cluster.getFallbacks(KEY).get(0).getNode().getHandoff().getStatus().hintCount())
        .isGreaterThan(900);
    source.waitUntil(() -> !hasGap(source, replicas.get(1)), Duration.ofSeconds(15));
    long listedCount = RepairFixture.getStatus(replicas.get(1)).keysScanned();
    assertThat(listedCount).isLessThanOrEqualTo(1_000);

    source.runSeconds(2);
    assertThat(cluster.getFallbacks(KEY).get(0).getNode().getHandoff().getStatus().hintCount())
        .isGreaterThan(900);
    Placement placement = cluster.getView().getPlacement(source.getPartitionIndex(KEY));
    SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);
    long startNanos = fallback.getLoop().getNanos();
    source.waitUntil(
        () -> fallback.getNode().getHandoff().requestDeliveryToQuorum(placement, startNanos),
        Duration.ofSeconds(2));

    assertThat(RepairFixture.getStatus(replicas.get(1)).keysScanned()).isEqualTo(listedCount);
  }

  @Test
  void hintThatTheSecondReplicaMissedFailsTheCheckUntilItsDelivery() {
    RepairFixture source = createFiveNodes();
    SimulatedCluster cluster = source.cluster;
    List<SimulatedHost> replicas = cluster.getReplicas(KEY);
    SimulatedHost holder = replicas.get(0);
    replicas.get(2).crash();
    source.runSeconds(3);
    for (int index = 0; index < 1_000; index++) {
      cluster.writeValue(holder, "{" + KEY + "}" + index, "value");
    }
    replicas.get(1).crash();
    source.runSeconds(1);
    assertThat(cluster.writeValue(holder, KEY, "value")).isEqualTo(WriteOutcome.HINTED);
    source.runSeconds(1);
    SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);
    Placement placement = cluster.getView().getPlacement(source.getPartitionIndex(KEY));
    long startNanos = fallback.getLoop().getNanos();
    BooleanSupplier check =
        () -> fallback.getNode().getHandoff().requestDeliveryToQuorum(placement, startNanos);
    assertThat(check.getAsBoolean()).isFalse();

    replicas.get(1).start();

    source.waitUntil(check, Duration.ofSeconds(30));
    assertThat(cluster.getDurableValues(replicas.get(1), KEY)).containsExactly("value");
  }

  /** The second replica gets no write, so the spare copy is the second copy. */
  @Test
  void spareCopyOfStoppedReplicaIsGapUntilItsDelivery() {
    RepairFixture source = createFiveNodes();
    SimulatedCluster cluster = source.cluster;
    List<SimulatedHost> replicas = cluster.getReplicas(KEY);
    SimulatedHost holder = replicas.get(0);
    replicas.get(2).crash();
    source.runSeconds(3);
    for (int index = 0; index < 20; index++) {
      cluster.writeValue(holder, "{" + KEY + "}" + index, "value");
      source.runSeconds(0.1);
    }
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != HINT_OFFER_MESSAGE_ID
                    && !(from.equals(holder.getId()) && to.equals(replicas.get(1).getId())));
    assertThat(cluster.writeValue(holder, KEY, "value")).isEqualTo(WriteOutcome.HINTED);
    holder.crash();
    replicas.get(2).start();

    for (int attempt = 0; attempt < 20; attempt++) {
      assertThat(hasGap(source, replicas.get(1))).isTrue();
    }
    cluster.getNetwork().setFrameFilter((from, to, id) -> true);
    source.waitUntil(() -> !hasGap(source, replicas.get(1)), Duration.ofSeconds(60));

    assertThat(cluster.getDurableValues(replicas.get(1), KEY)).containsExactly("value");
  }

  @Test
  void writeOnTransferTargetAndStoppedReplicaIsGapUntilItsDelivery() {
    var source =
        new RepairFixture(configureThreeNodes().setting("scheduler.max_bytes_per_second", "65536"));
    SimulatedCluster cluster = source.cluster;
    SimulatedHost target = startSlowTransfer(source);
    source.storeState(KEY, createWrite("writer", 1, source.getNowMs()), source.second, target);
    source.second.crash();

    source.waitUntil(() -> !hasGap(source, source.first), Duration.ofSeconds(20));

    assertThat(cluster.getView().getPlacement(source.getPartitionIndex(KEY)).transfer())
        .isNotNull();
    assertThat(cluster.getDurableValues(source.first, KEY)).containsExactly("writer:1");
  }

  /** Returns the target that replaces the third node. */
  private static SimulatedHost startSlowTransfer(RepairFixture source) {
    SimulatedCluster cluster = source.cluster;
    // The transfer must outlast the checks.
    for (int index = 0; index < 250; index++) {
      cluster.writeValue(source.first, "{" + KEY + "}" + index, "x".repeat(50_000));
    }
    SimulatedHost target = cluster.addHost();
    source.runSeconds(3);
    cluster.callNode(
        source.first,
        node -> node.getOperations().replaceNode(source.third.getId(), target.getId(), false));
    source.waitUntil(
        () -> cluster.getDurableValues(target, "{" + KEY + "}0").size() == 1,
        Duration.ofMinutes(2));
    return target;
  }

  private static void isolateHosts(SimulatedCluster cluster, List<SimulatedHost> minority) {
    for (SimulatedHost inner : minority) {
      for (SimulatedHost outer : cluster.getHosts()) {
        if (!minority.contains(outer)) {
          cluster.getNetwork().blockLink(inner.getId(), outer.getId());
          cluster.getNetwork().blockLink(outer.getId(), inner.getId());
        }
      }
    }
  }

  private static RepairFixture createFiveNodes() {
    return new RepairFixture(SimulatedCluster.builder().nodeCount(5).partitionCount(4));
  }

  private static boolean hasGap(RepairFixture source, SimulatedHost coordinator) {
    int index = source.getPartitionIndex(KEY);
    return !source
        .cluster
        .callNode(
            coordinator,
            node -> node.getDeliveryCheck().findGaps(coordinator.getView(), CHECK_ID, index, index))
        .isEmpty();
  }

  private static long countDurableCopies(RepairFixture source) {
    return source.cluster.getReplicas(KEY).stream()
        .filter(host -> !source.cluster.getDurableValues(host, KEY).isEmpty())
        .count();
  }

  private static List<String> exportValues(RepairFixture source, boolean readsPart) {
    return SimulatedCluster.decodeValues(exportState(source, readsPart).content().versions());
  }

  private static Export<KeyState> exportState(RepairFixture source, boolean readsPart) {
    ClusterView view = source.cluster.getView();
    var request = new PartRequest(Key.of(KEY), KeyState.EMPTY, KeyState.EMPTY);
    return source.cluster.callNode(
        source.first,
        node ->
            readsPart
                ? node.getBackup().exportPart(view, request)
                : node.getBackup()
                    .exportPage(view, source.getPartitionIndex(KEY), null)
                    .thenApply(
                        page ->
                            new Export<>(
                                page.content().entries().get(0).state(), page.soleHolders())));
  }
}
