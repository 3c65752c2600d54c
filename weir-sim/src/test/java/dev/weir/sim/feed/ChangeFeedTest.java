package dev.weir.sim.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.backup.ChangedStates;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.feed.ChangeCursor;
import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
import dev.weir.core.request.feed.ProbeCursors;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.store.Glob;
import dev.weir.core.store.Origin;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.random.RandomSimulation;
import dev.weir.sim.random.SeedRunner;
import dev.weir.sim.range.ScanTest;
import dev.weir.sim.runtime.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

public class ChangeFeedTest {
  public static final ScanFilter ALL_KEYS =
      new ScanFilter(0, 16_383, new Glob(new byte[] {'*'}), false);

  private static final int BACKLOG_KEY_COUNT = 5_000;
  private static final int POSITION_MESSAGE_ID = 60;
  private static final int LIST_MESSAGE_ID = 120;
  private static final int READ_MESSAGE_ID = 121;

  private RepairFixture fixture;
  private SimulatedCluster cluster;
  private SimulatedHost coordinator;
  private ChangeCursor cursor;
  private ScanFilter filter = ALL_KEYS;
  private int maxKeyCount = 4;
  private boolean startsWithScan;

  private void startCluster(SimulatedCluster.Builder builder) {
    fixture = new RepairFixture(builder.setting("tombstone.grace_ms", "5000"));
    cluster = fixture.cluster;
    coordinator = fixture.first;
    assertThat(readEntries()).isEmpty();
  }

  private Response<ChangeResult> submitRead(long blockMs) {
    return submitQuery(
        coordinator, new ChangeQuery(filter, cursor, startsWithScan, maxKeyCount, blockMs));
  }

  public static Response<ChangeResult> submitQuery(SimulatedHost host, ChangeQuery query) {
    var response = new Response<ChangeResult>();
    host.getLoop()
        .execute(
            () ->
                host.getNode()
                    .getChanges()
                    .readChanges(query, host.getLoop().getNanos(), response));
    return response;
  }

  private List<String> readEntries() {
    List<String> entries = new ArrayList<>();
    do {
      ChangeResult page = cluster.waitForResponse(submitRead(0)).getResult();
      page.entries()
          .forEach(
              it ->
                  entries.add(
                      it.key() + "=" + SimulatedCluster.decodeValues(it.result().siblings())));
      cursor = ChangeCursor.parseToken(page.cursor().encodeToken().getBytes(UTF_8), filter);
    } while (cursor.hasBacklog());
    return entries;
  }

  public static void readOneChange(SimulatedCluster cluster) {
    var consumer = new ChangeFeedTest();
    consumer.cluster = cluster;
    consumer.coordinator = cluster.getHost(0);
    consumer.startsWithScan = true;
    consumer.maxKeyCount = 1_000;
    consumer.readEntries();
    long nowMs = cluster.getSimulator().getWallClockMillis();
    cluster
        .getReplicas("changed")
        .get(0)
        .getStore()
        .apply(
            cluster.getPlacement("changed").partitionIndex(),
            Key.of("changed"),
            RepairFixture.createWrite("writer", 1, nowMs),
            Origin.REPAIR,
            result -> {});
    cluster.runFor(Duration.ofMillis(5));
    assertThat(consumer.readEntries()).contains("changed=[writer:1]");
  }

  /** Returns the entries of a new consumer that begins with {@code START}. */
  public static List<String> readFromStart(
      SimulatedCluster cluster, SimulatedHost coordinator, String pattern) {
    var consumer = new ChangeFeedTest();
    consumer.filter = new ScanFilter(0, 16_383, new Glob(pattern.getBytes(UTF_8)), false);
    consumer.cluster = cluster;
    consumer.coordinator = coordinator;
    consumer.startsWithScan = true;
    return consumer.readEntries();
  }

  private ErrorCode readErrorCode() {
    return cluster.waitForResponse(submitRead(0)).getErrorCode();
  }

  private void replaceDisk(SimulatedHost host, DiskImage image) {
    host.cutPower();
    host.replaceDisk(image);
    host.start();
    cluster.waitUntilConverged();
  }

  @Test
  void deliversPromptlyWithAStalledDiskAndADeadNode() {
    startCluster(RepairFixture.configureThreeNodes());
    Response<ChangeResult> blocked = submitRead(10_000);
    fixture.runSeconds(3);
    assertThat(blocked.isDone()).isFalse();

    fixture.third.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    cluster.writeValue(coordinator, "a", "1");
    cluster.runUntil(blocked::isDone, Duration.ofMillis(250));
    assertThat(blocked.getResult().entries()).hasSize(1);

    fixture.third.cutPower();
    cluster.writeValue(coordinator, "b", "2");
    coordinator = fixture.second;
    assertThat(readEntries()).containsExactly("a=[1]", "b=[2]");
    assertThat(cursor.isCaughtUp()).isTrue();

    fixture.first.cutPower();
    assertThat(cluster.waitForResponse(submitRead(0)).getErrorMessage())
        .startsWith("UNAVAILABLE")
        .contains("slots 0-8191");
  }

  @Test
  void deliversAHintedWriteAfterItsHandoff() {
    startCluster(SimulatedCluster.builder().nodeCount(5).partitionCount(1));
    cluster.getReplicas("a").forEach(SimulatedHost::cutPower);
    fixture.runSeconds(2);
    assertThat(cluster.writeValue(cluster.getFallbacks("a").get(0), "a", "1"))
        .isEqualTo(WriteOutcome.HINTED);
    cluster.getReplicas("a").forEach(SimulatedHost::start);
    cluster.waitUntilConverged();

    assertThat(readEntries()).containsOnly("a=[1]");
  }

  @Test
  void doesNotRepeatTheKeysThatRefillEmptyDisks() {
    startCluster(RepairFixture.configureThreeNodes());
    cluster.writeValue(coordinator, "old", "1");
    fixture.waitUntilWatermarkPasses("old", fixture.getNowMs() + 2_000);
    cluster.writeValue(coordinator, "recent", "2");
    fixture.runSeconds(0.1);
    assertThat(readEntries()).containsExactly("old=[1]", "recent=[2]");

    replaceDisk(fixture.second, new DiskImage());
    assertThat(readEntries()).isEmpty();
    replaceDisk(fixture.third, new DiskImage());
    replaceDisk(fixture.first, new DiskImage());
    assertThat(readEntries()).doesNotContain("old=[1]");
  }

  @Test
  void resumesAfterEveryDiskWasRolledBackOrLost() {
    startCluster(RepairFixture.configureThreeNodes());
    fixture.storeKeys("k", 1, fixture.first, fixture.second, fixture.third);
    DiskImage snapshot = fixture.first.getDisk().getImage().copy();
    cluster.writeValue(coordinator, "read", "1");
    assertThat(readEntries()).containsOnly("k0=[writer:1]", "read=[1]");
    cluster.writeValue(coordinator, "unread", "2");
    fixture.deleteKey(coordinator, "k0", 2);
    fixture.waitUntilWatermarkPasses("k0", fixture.getNowMs() + RepairFixture.GRACE_MS);

    replaceDisk(fixture.first, snapshot);
    replaceDisk(fixture.second, new DiskImage());
    replaceDisk(fixture.third, new DiskImage());
    ChangeCursor saved = cursor;
    assertThat(readEntries()).contains("unread=[2]", "k0=[]");

    replaceDisk(fixture.first, new DiskImage());
    cursor = saved;
    assertThat(readEntries()).contains("unread=[2]", "k0=[]");
  }

  @Test
  void resumesAfterEveryReplicaWasTransferred() {
    startCluster(RepairFixture.configureThreeNodes());
    cluster.writeValue(coordinator, "unread", "1");
    replaceAllNodes();

    assertThat(readEntries()).containsOnly("unread=[1]");
  }

  @Test
  void expiresACursorAfterARollbackToOtherReplicas() {
    startCluster(RepairFixture.configureThreeNodes());
    List<DiskImage> snapshots =
        cluster.getHosts().stream().map(host -> host.getDisk().getImage().copy()).toList();
    replaceAllNodes();
    cluster.writeValue(coordinator, "undone", "1");
    assertThat(readEntries()).containsOnly("undone=[1]");

    cluster.getHosts().forEach(SimulatedHost::cutPower);
    for (int index = 0; index < snapshots.size(); index++) {
      cluster.getHost(index).replaceDisk(snapshots.get(index));
    }
    cluster.forgetLostViews();
    cluster.getHosts().subList(0, snapshots.size()).forEach(SimulatedHost::start);
    coordinator = fixture.first;
    fixture.runSeconds(20);

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void expiresACursorOfOneSlotAfterARollbackToTwoFormerReplicas() {
    rollBackReplicaRemovals(2);

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void expiresACursorOfOneSlotAfterARollbackToThreeFormerReplicas() {
    rollBackReplicaRemovals(3);

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void expiresACursorAfterARollbackToFormerReplicasWhileTwoOfItsOwnAreDown() {
    rollBackReplicaRemovals(3);
    List<SimulatedHost> stopped = cluster.getFallbacks("undone").subList(0, 2);
    coordinator = cluster.getReplicas("undone").get(0);
    stopped.forEach(SimulatedHost::crash);
    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void resumesAfterTransfersToOtherReplicasWhileAFormerOneIsDown() {
    startCluster(SimulatedCluster.builder().nodeCount(3).partitionCount(8));
    List<SimulatedHost> oldHosts = List.copyOf(cluster.getHosts());
    Map<String, ChangeCursor> cursors = new TreeMap<>();
    for (int index = 0; index < 16; index++) {
      selectSlotOf("k" + index);
      cursor = null;
      readEntries();
      cursors.put("k" + index, cursor);
    }
    List<NodeId> added =
        Stream.generate(cluster::addHost).limit(6).map(SimulatedHost::getId).toList();
    fixture.runSeconds(3);
    cluster.callNode(coordinator, node -> node.getOperations().addNodes(added, false));
    fixture.runSeconds(60);
    cluster.waitUntilConverged();
    cursors
        .keySet()
        .removeIf(key -> cluster.getReplicas(key).stream().filter(oldHosts::contains).count() > 1);
    cursors.keySet().forEach(key -> cluster.writeValue(coordinator, key, "unread"));
    fixture.third.crash();

    assertThat(cursors).isNotEmpty();
    cursors.forEach(
        (key, saved) -> {
          selectSlotOf(key);
          cursor = saved;
          assertThat(readEntries()).contains(key + "=[unread]");
        });
  }

  /** The new replicas of the cursor's slot were already members when the snapshots were taken. */
  private void rollBackReplicaRemovals(int removedCount) {
    selectSlotOf("undone");
    startCluster(SimulatedCluster.builder().nodeCount(6).partitionCount(8));
    coordinator = cluster.getFallbacks("undone").get(0);
    List<DiskImage> snapshots =
        cluster.getHosts().stream().map(host -> host.getDisk().getImage().copy()).toList();
    for (SimulatedHost old : cluster.getReplicas("undone").subList(0, removedCount)) {
      cluster.callNode(
          coordinator, node -> node.getOperations().removeNode(old.getId(), false, false));
      fixture.waitUntil(() -> cluster.getView().isBanned(old.getId()), Duration.ofSeconds(60));
      old.crash();
      cluster.waitUntilConverged();
    }
    cluster.writeValue(coordinator, "undone", "1");
    assertThat(readEntries()).containsOnly("undone=[1]");

    cluster.getHosts().forEach(SimulatedHost::cutPower);
    for (int index = 0; index < snapshots.size(); index++) {
      cluster.getHost(index).replaceDisk(snapshots.get(index));
    }
    cluster.forgetLostViews();
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
  }

  @Test
  void staleCoordinatorDoesNotExpireACursorOfANewReplica() {
    startCluster(SimulatedCluster.builder().nodeCount(4).partitionCount(2));
    SimulatedHost stale = cluster.getFallbacks("k").get(0);
    SimulatedHost old = cluster.getReplicas("k").get(0);
    SimulatedHost added = cluster.addHost();
    fixture.runSeconds(3);
    stale.crash();
    coordinator = cluster.getReplicas("k").get(1);
    cluster.callNode(
        coordinator, node -> node.getOperations().replaceNode(old.getId(), added.getId(), false));
    fixture.waitUntil(() -> cluster.getReplicas("k").contains(added), Duration.ofSeconds(60));
    fixture.runSeconds(3);
    assertThat(readEntries()).isEmpty();
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) -> !sender.equals(stale.getId()) || id == LIST_MESSAGE_ID);
    stale.start();
    fixture.runSeconds(1);
    coordinator = stale;

    assertThat(stale.getView().getMember(added.getId())).isNull();
    assertThat(readErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private void replaceAllNodes() {
    for (SimulatedHost old : List.copyOf(cluster.getHosts())) {
      coordinator = cluster.addHost();
      fixture.runSeconds(3);
      cluster.callNode(
          old, node -> node.getOperations().replaceNode(old.getId(), coordinator.getId(), false));
      fixture.waitUntil(() -> cluster.getView().isBanned(old.getId()), Duration.ofSeconds(60));
      old.crash();
      cluster.waitUntilConverged();
    }
  }

  @Test
  void expiresOnlyACursorThatIsBehindTheRetention() {
    startCluster(RepairFixture.configureThreeNodes().setting("changes.retention_ms", "4000"));
    ChangeCursor stuck = cursor;
    for (int i = 0; i < 4; i++) {
      cluster.writeValue(coordinator, "k" + i, "v");
      fixture.runSeconds(3);
      assertThat(readEntries()).containsExactly("k" + i + "=[v]");
    }

    cursor = stuck;
    assertThat(cluster.waitForResponse(submitRead(0)).getErrorCode())
        .isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void deliversAKeyThatExceedsAPage() {
    startCluster(RepairFixture.configureThreeNodes());
    for (String letter : List.of("x", "y", "z")) {
      byte[] value = letter.repeat(1 << 20).getBytes(UTF_8);
      var write = new WriteRequest(Key.of("large"), value, letter.getBytes(UTF_8), 1, null, 0);
      cluster.waitForResponse(cluster.submitWrite(coordinator, write));
    }
    cluster.writeValue(coordinator, "small", "1");
    fixture.runSeconds(0.1);

    assertThat(readEntries())
        .extracting(String::length)
        .containsOnly("large=[, , ]".length() + (3 << 20), "small=[1]".length());
  }

  @Test
  void fillsAPageBeyondTheMetadataLimitOfOneReply() {
    startCluster(RepairFixture.configureThreeNodes());
    KeyState state = KeyState.EMPTY;
    for (int i = 0; i < 30; i++) {
      state = state.merge(RepairFixture.createWrite("writer" + i, 1, fixture.getNowMs()));
    }
    maxKeyCount = 1_000;
    for (int i = 0; i < maxKeyCount; i++) {
      fixture.storeState("k" + i, state, fixture.first, fixture.second, fixture.third);
    }

    assertThat(cluster.waitForResponse(submitRead(0)).getResult().entries().size())
        .isGreaterThan(500);
  }

  @Test
  void startOffersACursorThatSkipsOnlyAnOversizedKey() {
    startCluster(RepairFixture.configureThreeNodes());
    List<String> expected = ScanTest.writeKeysAroundOversizedKey(cluster);
    cursor = null;
    startsWithScan = true;
    maxKeyCount = 1_000;

    List<String> entries = new ArrayList<>();
    Response<ChangeResult> response = cluster.waitForResponse(submitRead(0));
    while (response.isSuccess()) {
      response.getResult().entries().forEach(it -> entries.add(it.key() + "=[v]"));
      cursor = response.getResult().cursor();
      assertThat(cursor.isCaughtUp()).isFalse();
      response = cluster.waitForResponse(submitRead(0));
    }
    assertThat(response.getErrorCode()).isEqualTo(ErrorCode.TOOLARGE);
    cursor = ChangeCursor.parseToken(ScanTest.getSkipToken(response), ALL_KEYS);
    entries.addAll(readEntries());

    assertThat(entries).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void startSkipsNoKeyWhoseDeleteACrashUndoes() {
    startCluster(RepairFixture.configureThreeNodes());
    fixture.storeKeys("k", 1, fixture.first, fixture.second, fixture.third);
    cluster.getHosts().forEach(host -> host.getStore().getChangeLog().sealBlock());
    cluster.getHosts().forEach(host -> host.getDisk().setSyncLatency(Duration.ofSeconds(30)));
    var delete = new WriteRequest(Key.of("k0"), null, "writer".getBytes(UTF_8), 2, null, 0);
    cluster.submitWrite(coordinator, delete);
    fixture.runSeconds(0.05);
    // The running syncs stay slow, and reads become fast again.
    cluster
        .getHosts()
        .forEach(host -> host.getDisk().setSyncLatency(SimulatedDisk.HEALTHY_SYNC_LATENCY));
    cursor = null;
    startsWithScan = true;
    Response<ChangeResult> first = submitRead(0);
    fixture.runSeconds(3);
    cursor = first.isSuccess() ? first.getResult().cursor() : null;

    for (SimulatedHost host : cluster.getHosts()) {
      DiskImage synced = host.getDisk().getImage().copy();
      host.cutPower();
      host.getDisk().setImage(synced);
    }
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();

    assertThat(cluster.readValues(coordinator, "k0")).containsExactly("writer:1");
    assertThat(readEntries()).containsExactly("k0=[writer:1]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliveredWriteSurvivesTheLossOfItsFirstDisk(boolean usesScan) {
    startCluster(RepairFixture.configureThreeNodes());
    fixture.disableExchange();
    fixture.storeKeys("k", 1, fixture.first);

    assertThat(usesScan ? readFromStart(cluster, coordinator, "*") : readEntries())
        .containsOnly("k0=[writer:1]");
    replaceDisk(fixture.first, new DiskImage());

    assertThat(cluster.readValues(coordinator, "k0")).containsExactly("writer:1");
  }

  @Test
  void deliveredHintSurvivesTheLossOfItsOnlyDisk() {
    startCluster(SimulatedCluster.builder().nodeCount(5).partitionCount(8));
    SimulatedHost fallback = cluster.getFallbacks("k").get(0);
    fixture.storeState("k", RepairFixture.createWrite("writer", 1, fixture.getNowMs()), fallback);
    fixture.runSeconds(0.01);

    assertThat(readEntries()).containsOnly("k=[writer:1]");
    fallback.replaceDisk(new DiskImage());

    assertThat(cluster.readValues(cluster.getReplicas("k").get(0), "k"))
        .containsExactly("writer:1");
  }

  @Test
  void deliversAHintedWriteThatFullReplicasCannotStore() {
    startCluster(SimulatedCluster.builder().nodeCount(5).partitionCount(8));
    cluster
        .getReplicas("k")
        .subList(0, 2)
        .forEach(host -> host.getDisk().setCondition(SimulatedDisk.Condition.FULL));
    assertThat(cluster.writeValue(coordinator, "k", "1")).isEqualTo(WriteOutcome.HINTED);

    assertThat(readEntries()).containsOnly("k=[1]");
  }

  private void fillTwoDisks() {
    fixture.second.getDisk().setCondition(SimulatedDisk.Condition.FULL);
    fixture.third.getDisk().setCondition(SimulatedDisk.Condition.FULL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerDropsARefusedWriteWhoseOnlyDiskIsLost(boolean usesScan) {
    startCluster(RepairFixture.configureThreeNodes());
    fillTwoDisks();
    fixture.storeKeys("k", 1, fixture.first);
    startsWithScan = usesScan;
    cursor = usesScan ? null : cursor;
    assertThat(readEntries()).containsOnly("k0=[writer:1]");
    fixture.first.cutPower();
    fixture.second.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    fixture.third.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    replaceDisk(fixture.first, new DiskImage());

    assertThat(cluster.readValues(coordinator, "k0")).isEmpty();
    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void cloneOfTheNodeWithASoleCopyExpiresNoCursorBeforeItCounts() {
    SimulatedHost clone = startCloneOfSoleHolder();
    for (int attempt = 0; attempt < 6; attempt++) {
      fixture.runSeconds(0.25);
      coordinator = attempt % 2 == 0 ? clone : fixture.second;
      assertThat(readErrorCode()).isNotEqualTo(ErrorCode.CURSOREXPIRED);
    }

    clone.cutPower();
    fixture.third.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    cluster.getNetwork().heal();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(coordinator, "k0")).containsExactly("writer:1");
    assertThat(readEntries()).isSubsetOf("k0=[writer:1]");
    assertThat(cursor.isCaughtUp()).isTrue();
  }

  /** The clone is then the node, with a disk that was rolled back. */
  @Test
  void cloneOfTheNodeWithASoleCopyExpiresACursorOnceReadsLackTheWrite() {
    SimulatedHost clone = startCloneOfSoleHolder();
    coordinator = fixture.second;
    for (int attempt = 0; attempt < 100; attempt++) {
      Response<ChangeResult> response = cluster.waitForResponse(submitRead(0));
      if (response.getErrorCode() == ErrorCode.CURSOREXPIRED) {
        break;
      }
      cursor = response.isSuccess() ? response.getResult().cursor() : cursor;
      fixture.runSeconds(0.1);
    }

    assertThat(clone.getNode().getReplica().getQuorumEpoch(fixture.getPartitionIndex("k0")))
        .as("the clone counts for quorums at the first expiry")
        .isEqualTo(cluster.getPlacement("k0").epoch());
    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
    assertThat(cluster.readValues(coordinator, "k0")).isEmpty();
  }

  private SimulatedHost startCloneOfSoleHolder() {
    startCluster(RepairFixture.configureThreeNodes());
    DiskImage image = fixture.first.getDisk().getImage().copy();
    fillTwoDisks();
    fixture.storeKeys("k", 1, fixture.first);
    readEntries();
    fixture.second.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    cluster.isolateHost(fixture.first);
    return cluster.startClone(fixture.first, image);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void formerReplicaWithASoleCopyExpiresACursorOnlyIfItHasLostItsDisk(
      boolean losesDisk, boolean isDownAtFirstPage) {
    startCluster(RepairFixture.configureThreeNodes().partitionCount(8));
    fillTwoDisks();
    fixture.storeKeys("k", 16, fixture.first);
    Map<String, ChangeCursor> cursors = new TreeMap<>();
    startsWithScan = true;
    for (int index = 0; index < 16; index++) {
      selectSlotOf("k" + index);
      cursor = null;
      assertThat(readEntries()).containsOnly("k" + index + "=[writer:1]");
      cursors.put("k" + index, cursor);
    }
    fixture.first.crash();
    fixture.second.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    fixture.third.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    replaceDisk(fixture.first, losesDisk ? new DiskImage() : fixture.first.getDisk().getImage());
    List<NodeId> added = List.of(cluster.addHost().getId());
    fixture.runSeconds(3);
    cluster.callNode(coordinator, node -> node.getOperations().addNodes(added, false));
    fixture.runSeconds(60);
    cluster.waitUntilConverged();
    String key =
        cursors.keySet().stream()
            .filter(it -> !cluster.getReplicas(it).contains(fixture.first))
            .findFirst()
            .orElseThrow();
    selectSlotOf(key);
    cursor = cursors.get(key);
    coordinator = fixture.second;
    if (isDownAtFirstPage) {
      fixture.first.crash();
      readEntries();
      assertThat(cursor.isCaughtUp()).isTrue();
      fixture.first.start();
      cluster.waitUntilConverged();
    }

    assertThat(cluster.readValues(coordinator, key).isEmpty()).isEqualTo(losesDisk);
    if (losesDisk) {
      assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
    } else {
      readEntries();
      assertThat(cursor.witnesses())
          .doesNotContainKey(ChangeCursor.hashNode(fixture.first.getId()));
    }
  }

  @Test
  void resumesAfterTheLossOfASoleCopyThatWasRepaired() {
    startCluster(RepairFixture.configureThreeNodes());
    fillTwoDisks();
    fixture.storeKeys("k", 1, fixture.first);
    assertThat(readEntries()).containsOnly("k0=[writer:1]");
    fixture.second.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    fixture.third.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    fixture.waitUntilWatermarkPasses("k0", fixture.getNowMs() + 2_000);
    readEntries();

    replaceDisk(fixture.first, new DiskImage());

    assertThat(readEntries()).isSubsetOf("k0=[writer:1]");
    assertThat(cursor.isCaughtUp()).isTrue();
  }

  @Test
  void passesAnOversizedKeyThatFullReplicasCannotStore() {
    startCluster(RepairFixture.configureThreeNodes());
    for (int i = 0; i < 3; i++) {
      cluster.waitForResponse(submitSibling("camera" + i, 1, 800_000)).getResult();
    }
    fixture.runSeconds(0.1);
    fillTwoDisks();
    cluster.waitForResponse(submitSibling("sensor", 1, 1));

    assertThat(readEntries()).isNotEmpty();
  }

  @Test
  void backupPageOfWideKeysStaysWithinTheLimitOfItsReader() {
    startCluster(RepairFixture.configureThreeNodes());
    fixture.third.cutPower();
    fixture.disableExchange();
    KeyState state = createDeletes(0, 9_000);
    for (int i = 0; i < 15; i++) {
      fixture.storeState("k" + i, state, fixture.first, fixture.second);
    }
    fixture.runSeconds(0.1);

    Set<Key> keys = new HashSet<>();
    do {
      ChangeQuery query = new ChangeQuery(filter, cursor, false, 1_000, 0).toBackupQuery();
      ChangeResult page = cluster.waitForResponse(submitQuery(coordinator, query)).getResult();
      byte[] body =
          ChangedStates.of("", new BackupSource(1, 0, BackupSource.NO_OFFSET), page.states())
              .toBytes();
      ChangedStates.fromBytes(body).page().entries().forEach(entry -> keys.add(entry.key()));
      cursor = page.cursor();
    } while (cursor.hasBacklog());

    assertThat(keys).hasSize(15);
  }

  @Test
  void writeDoesNotWaitForTheMergeOfAPageOfWideKeys() {
    Response<ChangeResult> page = submitReadOfWideKeys(Duration.ofMillis(4));

    assertThat(cluster.writeValue(coordinator, "vehicle", "v")).isEqualTo(WriteOutcome.OK);

    assertThat(page.isDone()).isFalse();
    assertThat(cluster.waitForResponse(page).getResult().entries()).hasSize(20);
  }

  @Test
  void repairDoesNotWaitForTheMergeOfAPageOfWideKeys() {
    Duration passDuration = Duration.ofMillis(4);
    submitReadOfWideKeys(passDuration);
    var repairStep = new CompletableFuture<Void>();

    coordinator.getLoop().executeBackground(() -> repairStep.complete(null));
    cluster.runFor(passDuration.multipliedBy(5));

    assertThat(repairStep).isDone();
  }

  @Test
  void pageOfWideKeysFailsAtItsDeadlineIfBackgroundWorkStarves() {
    Response<ChangeResult> page = submitReadOfWideKeys(Duration.ofMillis(100));

    cluster.runUntil(page::isDone, Duration.ofSeconds(2));

    assertThat(page.getErrorMessage()).startsWith("UNAVAILABLE").contains("too busy to merge");
  }

  @Test
  void pagesOfWideKeysShrinkUntilTheyPassStarvedBackgroundWork() {
    Response<ChangeResult> page = submitReadOfWideKeys(Duration.ofMillis(100));

    for (int i = 0; i < 12 && cluster.waitForResponse(page).getErrorCode() != null; i++) {
      page = submitRead(0);
    }

    assertThat(cluster.waitForResponse(page).getResult().entries()).isNotEmpty();
  }

  /** Returns once the coordinator has the copies. It runs one background task in each pass. */
  private Response<ChangeResult> submitReadOfWideKeys(Duration passDuration) {
    startCluster(RepairFixture.configureThreeNodes());
    KeyState state = createDeletes(0, 100);
    for (int i = 0; i < 20; i++) {
      fixture.storeState("k" + i, state, fixture.first, fixture.second, fixture.third);
    }
    fixture.runSeconds(0.1);
    maxKeyCount = 1_000;
    long taskNanos = passDuration.toNanos() / 2;
    coordinator.getLoop().saturate(taskNanos, () -> taskNanos, taskNanos);
    Response<ChangeResult> page = submitRead(0);
    cluster.runUntil(
        () -> cluster.getNetwork().getFrameCount(READ_MESSAGE_ID + 128) >= 2,
        Duration.ofSeconds(1));
    cluster.runFor(passDuration);
    return page;
  }

  private KeyState createDeletes(int firstWriterIndex, int writerCount) {
    int half = writerCount / 2;
    if (half > 0) {
      return createDeletes(firstWriterIndex, half)
          .merge(createDeletes(firstWriterIndex + half, writerCount - half));
    }
    var dot = new Dot(new Actor(true, ("writer" + firstWriterIndex).getBytes(UTF_8)), 1, 0);
    return KeyState.ofWrite(Version.ofTombstone(dot, fixture.getNowMs()), VersionVector.EMPTY);
  }

  @Test
  void passesSmallKeysBetweenTheEntriesOfSeveralLargeKeys() {
    startCluster(RepairFixture.configureThreeNodes());
    for (int i = 0; i < 10; i++) {
      for (String key : List.of("a", "b", "c")) {
        cluster.writeValue(coordinator, key, "x".repeat(1 << 20));
      }
      cluster.writeValue(coordinator, "small" + i, "v");
    }
    fixture.runSeconds(0.1);
    maxKeyCount = 1_000;

    assertThat(readEntries().stream().map(entry -> entry.split("=", 2)[0]).toList())
        .contains("a", "b", "c", "small0", "small9")
        .hasSizeLessThanOrEqualTo(10 + 2 * 3);
  }

  /** The second write of {@code b} is listed before it is durable, and a power loss undoes it. */
  @Test
  void skipsNoEntryOfALargeKeyWhoseNextWriteACrashUndoes() {
    startCluster(RepairFixture.configureThreeNodes());
    cluster.writeValue(coordinator, "a", "x".repeat(1 << 20));
    cluster.writeValue(coordinator, "b", "x".repeat(1 << 20));
    fixture.runSeconds(0.1);
    cluster.getHosts().forEach(host -> host.getStore().getChangeLog().sealBlock());
    cluster.getHosts().forEach(host -> host.getDisk().setSyncLatency(Duration.ofSeconds(30)));
    cluster.submitWrite(
        coordinator, new WriteRequest(Key.of("b"), new byte[1], "w".getBytes(UTF_8), 1, null, 0));
    fixture.runSeconds(0.05);
    cluster
        .getHosts()
        .forEach(host -> host.getDisk().setSyncLatency(SimulatedDisk.HEALTHY_SYNC_LATENCY));
    Response<ChangeResult> first = submitRead(0);
    fixture.runSeconds(3);
    cursor = first.isSuccess() ? first.getResult().cursor() : cursor;
    for (SimulatedHost host : cluster.getHosts()) {
      DiskImage synced = host.getDisk().getImage().copy();
      host.cutPower();
      host.getDisk().setImage(synced);
    }
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();

    assertThat(readEntries().stream().anyMatch(entry -> entry.startsWith("b="))).isTrue();
  }

  @Test
  void passesTheAlternatingEntriesOfTwoLargeKeys() {
    startCluster(RepairFixture.configureThreeNodes());
    for (int i = 0; i < 5; i++) {
      cluster.writeValue(coordinator, "a", "x".repeat(1 << 20));
      cluster.writeValue(coordinator, "b", "x".repeat(1 << 20));
    }
    fixture.runSeconds(0.1);

    assertThat(readEntries().size()).isLessThanOrEqualTo(4);
  }

  @Test
  void passesARefusedWriteThatFullReplicasCannotStore() {
    startCluster(RepairFixture.configureThreeNodes());
    fillTwoDisks();
    fixture.storeKeys("k", 1, fixture.first);

    assertThat(readEntries()).containsOnly("k0=[writer:1]");
    assertThat(cursor.isCaughtUp()).isTrue();
    assertThat(readFromStart(cluster, coordinator, "*")).containsOnly("k0=[writer:1]");
  }

  private Response<?> submitSibling(String writer, long sequence, int valueBytes) {
    byte[] value = "x".repeat(valueBytes).getBytes(UTF_8);
    return cluster.submitWrite(
        fixture.second,
        new WriteRequest(Key.of("hot"), value, writer.getBytes(UTF_8), sequence, null, 0));
  }

  @Test
  void deliversAnOversizedKeyThatChangesDuringEveryRead() {
    startCluster(RepairFixture.configureThreeNodes());
    for (int i = 0; i < 3; i++) {
      cluster.waitForResponse(submitSibling("camera" + i, 1, 800_000)).getResult();
    }
    cluster.waitForResponse(submitSibling("sensor", 0, 1)).getResult();
    Response<ChangeResult> page = submitRead(0);
    for (int sequence = 1; !page.isDone(); sequence++) {
      submitSibling("sensor", sequence, 1);
      cluster.runFor(Duration.ofNanos(200_000));
    }

    assertThat(page.getResult().entries())
        .singleElement()
        .satisfies(entry -> assertThat(entry.result().siblings()).hasSize(4));
  }

  @Test
  void passesAllEntriesOfALargeKeyInOnePage() {
    startCluster(RepairFixture.configureThreeNodes());
    for (int i = 0; i < 2; i++) {
      cluster.waitForResponse(submitSibling("camera" + i, 1, 600_000)).getResult();
    }
    readEntries();
    for (int i = 0; i < 10; i++) {
      cluster.waitForResponse(submitSibling("sensor", i, 1)).getResult();
      cluster.writeValue(coordinator, "k" + i, "v");
    }
    fixture.runSeconds(0.1);
    maxKeyCount = 1_000;

    assertThat(readEntries().stream().filter(it -> it.startsWith("hot=")).count()).isEqualTo(1);
  }

  @Test
  void passesTheRepeatedEntriesOfTheLastKeyOfAPage() {
    startCluster(RepairFixture.configureThreeNodes());
    for (int i = 0; i < 10; i++) {
      cluster.waitForResponse(submitSibling("sensor", i, 1)).getResult();
    }
    cluster.writeValue(coordinator, "k", "v");
    fixture.runSeconds(0.1);
    maxKeyCount = 1;

    assertThat(readEntries()).containsExactly("hot=[x]", "k=[v]");
  }

  private void addSibling(String value) {
    var write = new WriteRequest(Key.of("k"), value.getBytes(UTF_8), null, 0, null, 0);
    cluster.waitForResponse(cluster.submitWrite(coordinator, write)).getResult();
  }

  @Test
  void deliversTheCollectedDeleteOfASiblingAfterEveryDiskWasReplaced() {
    startCluster(RepairFixture.configureThreeNodes());
    addSibling("deleted");
    byte[] context =
        cluster.waitForResponse(cluster.submitRead(coordinator, "k", false)).getResult().context();
    addSibling("kept");
    fixture.waitUntilWatermarkPasses("k", fixture.getNowMs() + 2_000);
    assertThat(readEntries()).containsOnly("k=[kept, deleted]");
    var delete = new WriteRequest(Key.of("k"), null, null, 0, context, 0);
    cluster.waitForResponse(cluster.submitWrite(fixture.second, delete)).getResult();
    fixture.waitUntilWatermarkPasses("k", fixture.getNowMs() + 2 * RepairFixture.GRACE_MS);
    fixture.runSeconds(10);

    List.copyOf(cluster.getHosts()).forEach(host -> replaceDisk(host, new DiskImage()));

    assertThat(readEntries()).containsOnly("k=[kept]");
  }

  private void writeAfterRollbackOfAllDisks(boolean restarts) {
    startCluster(RepairFixture.configureThreeNodes());
    List<DiskImage> snapshots =
        cluster.getHosts().stream().map(host -> host.getDisk().getImage().copy()).toList();
    if (restarts) {
      cluster.getHosts().forEach(SimulatedHost::crash);
      cluster.getHosts().forEach(SimulatedHost::start);
    }
    fixture.waitUntilWatermarkPasses("k", fixture.getNowMs() + 20_000);
    assertThat(readEntries()).isEmpty();

    cluster.getHosts().forEach(SimulatedHost::cutPower);
    for (int i = 0; i < snapshots.size(); i++) {
      cluster.getHost(i).replaceDisk(snapshots.get(i));
    }
    cluster.forgetLostViews();
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    cluster.writeValue(coordinator, "k", "new");
  }

  @ParameterizedTest
  @CsvSource({"40, 0", "0, 40"})
  void expiresACursorAfterARollbackAndAnotherRestart(int uptimeSeconds, int downtimeSeconds) {
    writeAfterRollbackOfAllDisks(/* restarts= */ true);
    cluster.getHosts().forEach(host -> host.getStore().getChangeLog().sealBlock());
    fixture.runSeconds(uptimeSeconds + 2);
    cluster.getHosts().forEach(SimulatedHost::crash);
    fixture.runSeconds(downtimeSeconds);
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void resumesAfterRollbacksAndCrashesOfOneNodeAtATime() {
    startCluster(RepairFixture.configureThreeNodes());
    List<DiskImage> snapshots =
        cluster.getHosts().stream().map(host -> host.getDisk().getImage().copy()).toList();
    cluster.getHosts().forEach(SimulatedHost::crash);
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilWatermarkPasses("k", fixture.getNowMs() + 20_000);
    assertThat(readEntries()).isEmpty();
    cluster.writeValue(coordinator, "k", "unread");

    for (int i = 0; i < 2; i++) {
      replaceDisk(cluster.getHost(i), snapshots.get(i));
      fixture.runSeconds(5);
      cluster.getHost(i).crash();
      cluster.getHost(i).start();
      cluster.waitUntilConverged();
    }

    assertThat(readEntries()).containsOnly("k=[unread]");
  }

  /** After 40 s, the stamp clock has passed the cursor's resolved stamp again. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 40", "false, 0", "false, 40"})
  void expiresACursorAfterAllDisksReturnToSnapshots(boolean restarts, int delaySeconds) {
    writeAfterRollbackOfAllDisks(restarts);
    fixture.runSeconds(delaySeconds);

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
    cursor = null;
    assertThat(readEntries()).isEmpty();
    cluster.writeValue(coordinator, "later", "1");
    assertThat(readEntries()).containsOnly("later=[1]");
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 60", "false, 0", "false, 60"})
  void expiresAProbeOnlyIfDisksReturnToSnapshots(boolean rollsBack, int delaySeconds) {
    startCluster(RepairFixture.configureThreeNodes());
    List<DiskImage> snapshots =
        cluster.getHosts().stream().map(host -> host.getDisk().getImage().copy()).toList();
    cluster.getHost(2).cutPower(); // No watermark advances.
    fixture.runSeconds(30);
    assertThat(readEntries()).isEmpty();
    cursor =
        ProbeCursors.advanceResolvedStamp(cursor, coordinator.getNode().getBackup().getStampMs());

    cluster.getHosts().forEach(SimulatedHost::cutPower);
    if (rollsBack) {
      for (int i = 0; i < snapshots.size(); i++) {
        cluster.getHost(i).replaceDisk(snapshots.get(i));
      }
      cluster.forgetLostViews();
    }
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    fixture.runSeconds(delaySeconds);

    if (rollsBack) {
      assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
    } else {
      assertThat(readEntries()).isEmpty();
    }
  }

  @Test
  void consumerDropsAWriteThatARollbackToRecentSnapshotsUndoes() {
    writeAndRollBackToRecentSnapshots();

    if (readErrorCode() != ErrorCode.CURSOREXPIRED) {
      assertThat(readEntries()).as("entries after the rollback").contains("undone=[]");
    }
  }

  @Test
  void probeShowsARestartOnce() {
    startCluster(RepairFixture.configureThreeNodes());
    ChangeCursor first = cursor;
    fixture.second.crash();
    fixture.second.start();
    fixture.runSeconds(10);
    readEntries();
    ChangeCursor second = cursor;
    cluster.writeValue(coordinator, "k", "1");
    readEntries();

    assertThat(ProbeCursors.hasRestart(first, second)).isTrue();
    assertThat(ProbeCursors.hasRestart(second, cursor)).isFalse();
  }

  @Test
  void expiresAProbeAfterARollbackToRecentSnapshots() {
    long stampMs = writeAndRollBackToRecentSnapshots();
    cursor = ProbeCursors.advanceResolvedStamp(cursor, stampMs);

    assertThat(readErrorCode()).as("error of the probe").isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void expiresACursorAfterARollbackAndTheLossOfEveryDisk() {
    writeAfterRollbackOfAllDisks(/* restarts= */ true);
    fixture.runSeconds(40);
    List.copyOf(cluster.getHosts()).forEach(host -> replaceDisk(host, new DiskImage()));

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  /** The intact third disk has missed the write, and so has no record of the later positions. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresACursorAfterARollbackBesideAStoppedNode(boolean listsInTurn) {
    startCluster(RepairFixture.configureThreeNodes());
    fixture.third.cutPower();
    List<SimulatedHost> hosts = List.of(fixture.first, fixture.second);
    List<DiskImage> snapshots = hosts.stream().map(it -> it.getDisk().getImage().copy()).toList();
    cluster.writeValue(coordinator, "undone", "1");
    assertThat(readEntries()).containsOnly("undone=[1]");
    hosts.forEach(SimulatedHost::cutPower);
    for (int index = 0; index < hosts.size(); index++) {
      hosts.get(index).replaceDisk(snapshots.get(index));
    }
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    if (listsInTurn) {
      cluster
          .getNetwork()
          .setFrameFilter(
              (sender, receiver, id) ->
                  id != LIST_MESSAGE_ID || !receiver.equals(fixture.second.getId()));
      readEntries();
      assertThat(cursor.isCaughtUp()).isFalse();
      cluster.getNetwork().setFrameFilter((sender, receiver, id) -> true);
      fixture.runSeconds(3);
    }

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void expiresACursorAfterARollbackOfWhichAPeerRemembersOnePosition() {
    rollBackTwoReplicas(/* nodeCount= */ 3, /* isFirstReported= */ true);

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void waitsForAnExcludedReplicaAfterAnUndetectedRollback() {
    SimulatedHost second = rollBackTwoReplicas(/* nodeCount= */ 5, /* isFirstReported= */ false);
    second.crash();
    fixture.waitUntil(
        () -> cluster.getPlacement("undone").inSync().isExclusionComplete(), Duration.ofMinutes(2));
    fixture.runSeconds(3);
    readEntries();
    assertThat(cursor.isCaughtUp()).isFalse();
    second.start();
    fixture.waitUntil(
        () -> !cluster.getPlacement("undone").inSync().isExcluded(second.getId()),
        Duration.ofMinutes(2));
    fixture.runSeconds(3);

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void expiresACursorAfterARollbackWhoseUndetectedReplicaAnswersLater() {
    SimulatedHost second = rollBackTwoReplicas(/* nodeCount= */ 3, /* isFirstReported= */ true);
    second.crash();
    fixture.runSeconds(3);
    readEntries();
    second.start();
    cluster.waitUntilConverged();

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void expiresACursorAfterARollbackWhoseReportedReplicaAnswersLater() {
    coordinator = rollBackTwoReplicas(/* nodeCount= */ 3, /* isFirstReported= */ true);
    SimulatedHost first = cluster.getReplicas("undone").get(0);
    first.crash();
    fixture.runSeconds(3);
    readEntries();
    first.start();
    cluster.waitUntilConverged();

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void resumesAfterADetectedRollbackBesideAStoppedNode() {
    startCluster(RepairFixture.configureThreeNodes());
    DiskImage snapshot = fixture.third.getDisk().getImage().copy();
    cluster.writeValue(coordinator, "read", "1");
    assertThat(readEntries()).containsOnly("read=[1]");
    fixture.runSeconds(3);
    replaceDisk(fixture.third, snapshot);
    fixture.second.crash();
    fixture.runSeconds(3);
    readEntries();
    assertThat(cursor.isCaughtUp()).isTrue();

    replaceDisk(fixture.second, new DiskImage());
    cluster.writeValue(coordinator, "unread", "2");

    assertThat(readEntries()).contains("unread=[2]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAfterAnUndetectedRollbackAndALaterDiskReplacement(boolean rebootsAfterwards) {
    startCluster(RepairFixture.configureThreeNodes());
    rollBackUnreportedWrite();
    replaceDisk(fixture.second, new DiskImage());
    if (rebootsAfterwards) {
      replaceDisk(fixture.third, fixture.third.getDisk().getImage().copy());
    }

    assertThat(cluster.readValues(coordinator, "read")).containsExactly("1");
    assertThat(readErrorCode()).isNotEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void resumesAfterAnUndetectedRollbackAndAPageThatOnlyTheReplacedDiskAnswers() {
    startCluster(RepairFixture.configureThreeNodes());
    rollBackUnreportedWrite();
    replaceDisk(fixture.second, new DiskImage());
    fixture.third.crash();
    readEntries();
    cursor = ChangeCursor.parseToken(cursor.encodeToken().getBytes(UTF_8), filter);
    fixture.third.start();
    fixture.runSeconds(10);

    assertThat(readErrorCode()).isNotEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAfterAnUndetectedRollbackAndTheReplacementOfASuspendedNode(boolean isSuspendedFirst) {
    startCluster(RepairFixture.configureThreeNodes());
    if (isSuspendedFirst) {
      suspendHost(fixture.second);
    }
    rollBackUnreportedWrite();
    if (!isSuspendedFirst) {
      suspendHost(fixture.second);
    }
    replaceDisk(fixture.second, new DiskImage());

    assertThat(readErrorCode()).isNotEqualTo(ErrorCode.CURSOREXPIRED);
  }

  /** The suspension may have been a memory snapshot, which undid the write on this node too. */
  @Test
  void expiresACursorIfTheReplacedNodeWasSuspendedDuringAnUndetectedRollback() {
    startCluster(RepairFixture.configureThreeNodes());
    rollBackUnreportedWrite(() -> suspendHost(fixture.second));
    replaceDisk(fixture.second, new DiskImage());

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  private void suspendHost(SimulatedHost host) {
    host.getLoop().suspend();
    fixture.runSeconds(5);
    host.getLoop().resume();
    fixture.runSeconds(10);
  }

  private void rollBackUnreportedWrite() {
    rollBackUnreportedWrite(() -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresACursorIfAnUndetectedRollbackPrecedesTheSyncFromAnErasedDisk(boolean erasesLater) {
    startCluster(RepairFixture.configureThreeNodes());
    fixture.runSeconds(10);
    coordinator = fixture.third;
    DiskImage snapshot = fixture.third.getDisk().getImage().copy();
    cluster.isolateHost(fixture.first);
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != POSITION_MESSAGE_ID);
    cluster.writeValue(coordinator, "undone", "1");
    assertThat(readEntries()).containsOnly("undone=[1]");
    fixture.third.cutPower();
    fixture.third.replaceDisk(snapshot);
    cluster.getNetwork().heal();
    if (erasesLater) {
      // The second node answers reports, but serves no sync.
      cluster
          .getNetwork()
          .setFrameFilter(
              (sender, receiver, id) ->
                  !sender.equals(fixture.second.getId()) || id % 128 == POSITION_MESSAGE_ID);
      fixture.third.start();
      fixture.runSeconds(10);
    }
    fixture.second.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    fixture.runSeconds(10);

    assertThat(cluster.readValues(coordinator, "undone")).isEmpty();
    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
  }

  @Test
  void resumesWithAPageBetweenAnUndetectedRollbackAndADiskReplacement() {
    startCluster(RepairFixture.configureThreeNodes());
    rollBackUnreportedWrite();
    readEntries();
    replaceDisk(fixture.second, new DiskImage());

    assertThat(cluster.readValues(coordinator, "read")).containsExactly("1");
    assertThat(readEntries()).isSubsetOf("read=[1]");
    assertThat(cursor.isCaughtUp()).isTrue();
  }

  /** The third node loses a delivered write before its next position report, and repairs it. */
  private void rollBackUnreportedWrite(Runnable faultDuringOutage) {
    fixture.runSeconds(10);
    DiskImage snapshot = fixture.third.getDisk().getImage().copy();
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != POSITION_MESSAGE_ID);
    cluster.writeValue(coordinator, "read", "1");
    fixture.runSeconds(0.1);
    assertThat(readEntries()).containsOnly("read=[1]");
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> true);
    fixture.third.cutPower();
    faultDuringOutage.run();
    replaceDisk(fixture.third, snapshot);
    fixture.runSeconds(20);
  }

  /**
   * Undoes a delivered write that only two replicas had. Returns the second, whose position after
   * that write no peer remembers.
   */
  private SimulatedHost rollBackTwoReplicas(int nodeCount, boolean isFirstReported) {
    selectSlotOf("undone");
    startCluster(SimulatedCluster.builder().nodeCount(nodeCount).partitionCount(8));
    fixture.runSeconds(10);
    List<SimulatedHost> hosts = cluster.getReplicas("undone").subList(0, 2);
    List<NodeId> ids = hosts.stream().map(SimulatedHost::getId).toList();
    List<DiskImage> snapshots = hosts.stream().map(it -> it.getDisk().getImage().copy()).toList();
    coordinator = hosts.get(0);
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                ids.contains(sender) == ids.contains(receiver)
                    || (isFirstReported && id == POSITION_MESSAGE_ID && sender.equals(ids.get(0))));
    cluster.writeValue(coordinator, "undone", "1");
    assertThat(readEntries()).containsOnly("undone=[1]");
    fixture.runSeconds(3);
    hosts.forEach(SimulatedHost::cutPower);
    for (int index = 0; index < hosts.size(); index++) {
      hosts.get(index).replaceDisk(snapshots.get(index));
    }
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> true);
    hosts.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    fixture.runSeconds(10);
    assertThat(cluster.readValues(coordinator, "undone")).isEmpty();
    return hosts.get(1);
  }

  private void selectSlotOf(String key) {
    int slot = Key.of(key).getSlot();
    filter = new ScanFilter(slot, slot, new Glob(new byte[] {'*'}), false);
  }

  /** The first disk is lost before it has reported the position of the cursor to a peer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchesUpBesideAStoppedNodeAfterADiskReplacement(boolean hasPowerLoss) {
    startCluster(RepairFixture.configureThreeNodes());
    cluster.writeValue(coordinator, "read", "1");
    assertThat(readEntries()).containsOnly("read=[1]");
    if (hasPowerLoss) {
      fixture.second.cutPower();
      fixture.second.start();
    }
    replaceDisk(fixture.third, new DiskImage());
    cluster.writeValue(coordinator, "unread", "2");
    fixture.runSeconds(3);
    fixture.second.crash();
    fixture.runSeconds(5);

    assertThat(readEntries()).contains("unread=[2]");
    assertThat(cursor.isCaughtUp()).isTrue();
  }

  /** Each process stops before it has reported the position of the cursor to a peer. */
  @Test
  void resumesAfterAPowerLossAndTwoReplacementsOfEveryDisk() {
    startCluster(RepairFixture.configureThreeNodes());
    cluster.writeValue(coordinator, "read", "1");
    assertThat(readEntries()).containsOnly("read=[1]");
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    cluster.writeValue(coordinator, "unread", "2");

    for (int index = 0; index < 6; index++) {
      replaceDisk(cluster.getHost(index % 3), new DiskImage());
    }

    assertThat(readEntries()).contains("unread=[2]");
  }

  /** Undoes a delivered write, and returns the coordinator's stamp at its delivery. */
  private long writeAndRollBackToRecentSnapshots() {
    startCluster(RepairFixture.configureThreeNodes());
    fixture.runSeconds(30);
    List<DiskImage> snapshots =
        cluster.getHosts().stream().map(host -> host.getDisk().getImage().copy()).toList();
    fixture.runSeconds(1);
    cluster.writeValue(coordinator, "undone", "1");
    assertThat(readEntries()).containsOnly("undone=[1]");
    long stampMs = coordinator.getNode().getBackup().getStampMs();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    for (int index = 0; index < snapshots.size(); index++) {
      cluster.getHost(index).replaceDisk(snapshots.get(index));
    }
    cluster.forgetLostViews();
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    fixture.runSeconds(20);
    assertThat(cluster.readValues(coordinator, "undone")).isEmpty();
    return stampMs;
  }

  @Test
  void consumerAgreesWithReadsAfterTheLossOfAnOldHint() {
    startCluster(SimulatedCluster.builder().nodeCount(5).partitionCount(8));
    SimulatedHost fallback = cluster.getFallbacks("k").get(0);
    coordinator = cluster.getReplicas("k").get(0);
    long writeTimeMs = fixture.getNowMs();
    fixture.runSeconds(30);
    fixture.storeState("k", RepairFixture.createWrite("writer", 1, writeTimeMs), fallback);
    fixture.runSeconds(0.01);
    List<String> entries = new ArrayList<>(List.of("k=[]"));
    entries.addAll(readEntries());

    replaceDisk(fallback, new DiskImage());
    fixture.runSeconds(30);

    if (readErrorCode() != ErrorCode.CURSOREXPIRED) {
      entries.addAll(readEntries());
      assertThat(entries).last().isEqualTo("k=" + cluster.readValues(coordinator, "k"));
    }
  }

  @Test
  void admitsABackupBesideTheMostBlockedConsumers() {
    startCluster(RepairFixture.configureThreeNodes());
    for (int i = 0; i < 300; i++) {
      submitRead(/* blockMs= */ 10_000);
    }
    var response = new Response<ChangeResult>();
    ChangeQuery query = new ChangeQuery(filter, cursor, false, maxKeyCount, 0).toBackupQuery();

    coordinator
        .getLoop()
        .execute(
            () ->
                coordinator
                    .getNode()
                    .getChanges()
                    .readChanges(query, coordinator.getLoop().getNanos(), response));

    assertThat(cluster.waitForResponse(response).getResult().cursor().isCaughtUp()).isTrue();
  }

  @Test
  void resumesAfterALongOutageOfAllNodes() {
    startCluster(RepairFixture.configureThreeNodes());
    fixture.runSeconds(30);
    assertThat(readEntries()).isEmpty();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    fixture.runSeconds(100);
    cluster.getHosts().forEach(host -> host.startWithReplay(Duration.ofSeconds(20)));
    fixture.runSeconds(21);
    fixture.waitUntilCaughtUp();
    cluster.writeValue(coordinator, "k", "1");

    assertThat(readEntries()).containsOnly("k=[1]");
  }

  @Test
  void expiresOnlyTheCursorsThatPrecedeADataLoss() {
    startCluster(RepairFixture.configureThreeNodes());
    fixture.third.crash();
    cluster.writeValue(coordinator, "lost", "1");
    assertThat(readEntries()).containsOnly("lost=[1]");
    fixture.first.replaceDisk(new DiskImage());
    fixture.second.replaceDisk(new DiskImage());
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    fixture.runSeconds(3);

    assertThat(readErrorCode()).isEqualTo(ErrorCode.CURSOREXPIRED);
    cursor = null;
    assertThat(readEntries()).isEmpty();
    cluster.writeValue(coordinator, "later", "1");
    assertThat(readEntries()).containsOnly("later=[1]");
  }

  @Test
  void passesANodeThatListsItsKeysButDoesNotReadThem() {
    startCluster(RepairFixture.configureThreeNodes());
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id != READ_MESSAGE_ID || !receiver.equals(fixture.third.getId()));
    for (int i = 0; i < 40; i++) {
      cluster.writeValue(coordinator, "k" + i, "v");
    }

    assertThat(Set.copyOf(readEntries())).hasSize(40);
    assertThat(cursor.isCaughtUp()).isTrue();
  }

  @Test
  void catchesUpDuringARollingRestart() {
    startCluster(RepairFixture.configureThreeNodes());
    fixture.third.crash();
    cursor = null;
    assertThat(readEntries()).isEmpty();
    fixture.third.start();
    cluster.waitUntilConverged();
    fixture.second.crash();
    cluster.writeValue(coordinator, "k", "1");

    assertThat(readEntries()).containsOnly("k=[1]");
    assertThat(cursor.isCaughtUp()).isTrue();
  }

  @Test
  void catchesUpBesideADeadAndASlowNode() {
    startCluster(SimulatedCluster.builder().nodeCount(6).partitionCount(16));
    List<SimulatedHost> replicas = cluster.getReplicas("k0");
    coordinator = cluster.getFallbacks("k0").get(0);
    replicas.get(0).cutPower();
    replicas.get(1).getDisk().setSyncLatency(Duration.ofMillis(100));
    maxKeyCount = 16;
    for (int i = 0; i < 200; i++) {
      cluster.writeValue(coordinator, "k" + i, "v");
    }
    fixture.runSeconds(3);

    for (int i = 0; i < 5; i++) {
      readEntries();
    }
    assertThat(cursor.isCaughtUp()).isTrue();
  }

  @Test
  void resolvesWritesWhileANodeListsNothing() {
    startCluster(RepairFixture.configureThreeNodes());
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id != LIST_MESSAGE_ID || !receiver.equals(fixture.third.getId()));
    long startMs = fixture.getNowMs();
    fixture.waitUntilWatermarkPasses("k", startMs + 10_000);
    readEntries();

    assertThat(cursor.resolvedMs()).isGreaterThan(startMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsACursorThatHasReadEveryTrimmedEntry(boolean restarts) {
    startCluster(RepairFixture.configureThreeNodes().setting("changes.retention_ms", "4000"));
    cluster.writeValue(coordinator, "read", "1");
    fixture.runSeconds(0.1);
    assertThat(readEntries()).containsExactly("read=[1]");
    fixture.runSeconds(2);
    if (restarts) {
      cluster.getHosts().forEach(SimulatedHost::crash);
      cluster.getHosts().forEach(SimulatedHost::start);
    }
    fixture.runSeconds(20);
    cluster.writeValue(coordinator, "unread", "2");

    assertThat(readEntries()).containsOnly("unread=[2]");
  }

  @Test
  void linkKeepsItsRateWhileRoundTripsTakeHalfOfTheDeadline() {
    assertThat(countKeysReadFromBusyNodes(/* isBackup= */ true)).isEqualTo(BACKLOG_KEY_COUNT);
  }

  @Test
  @ExpectedToFail("FE-17: most pages miss the deadline, and each miss halves the next one")
  void consumerKeepsItsRateWhileRoundTripsTakeHalfOfTheDeadline() {
    assertThat(countKeysReadFromBusyNodes(/* isBackup= */ false)).isEqualTo(BACKLOG_KEY_COUNT);
  }

  /** Reads for 30 s of simulated time, while each frame waits for up to 800 ms. */
  private int countKeysReadFromBusyNodes(boolean isBackup) {
    startCluster(RepairFixture.configureThreeNodes());
    fixture.storeKeys("k", BACKLOG_KEY_COUNT, fixture.first, fixture.second, fixture.third);
    cluster.getNetwork().setConditions(new SimulatedNetwork.Conditions(0, 0, 1, 800));
    Set<Key> keys = new HashSet<>();
    long endMs = fixture.getNowMs() + 30_000;
    while (keys.size() < BACKLOG_KEY_COUNT && fixture.getNowMs() < endMs) {
      Response<ChangeResult> page =
          submitQuery(coordinator, new ChangeQuery(filter, cursor, false, 1_000, 0, isBackup));
      cluster.runUntil(page::isDone, Duration.ofSeconds(10));
      if (page.isSuccess()) {
        cursor = page.getResult().cursor();
        page.getResult().entries().forEach(entry -> keys.add(entry.key()));
        page.getResult().states().forEach(entry -> keys.add(entry.key()));
      }
    }
    return keys.size();
  }

  @Test
  void matchesTheHistoryUnderRandomFaults() {
    assertThat(
            SeedRunner.runSeeds(RandomSimulation.FIRST_FEED_SEED, 4, null, failure -> {})
                .failures())
        .isEmpty();
  }
}
