package dev.weir.sim;

import static dev.weir.sim.RepairFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Fuzzer;
import dev.weir.core.codec.Codec;
import dev.weir.core.net.Messenger;
import dev.weir.core.replication.pull.KeyOffer;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.RestoreCheck;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Actor;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.feed.ChangeFeedTest;
import dev.weir.sim.range.ScanTest;
import dev.weir.sim.replication.RunPullTest;
import dev.weir.sim.version.SingleKeyScenario;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Mutates frames of every message type, recorded from a running cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FrameFuzzTest {
  /** The type, the cluster id and the two times of the stamp clock. */
  private static final int HEADER_BYTES = 1 + 3 * Long.BYTES;

  private static final int ITERATIONS_PER_TYPE = 300;

  /** One frame per power of two of its length, which tells the variants of a type apart. */
  private final Map<Integer, Map<Integer, byte[]>> framesByMessageId = new TreeMap<>();

  private final Map<Integer, Codec<?>> codecsByMessageId = new TreeMap<>();
  private SimulatedCluster cluster;

  @BeforeAll
  void recordFrames() {
    var builder =
        SimulatedCluster.builder()
            .nodeCount(4)
            .setting("tombstone.grace_ms", Long.toString(RepairFixture.GRACE_MS));
    SimulatedCluster forming = builder.buildUninitialized();
    forming.getNetwork().setFrameListener(this::recordFrame);
    forming.callNode(forming.getHost(0), node -> node.getOperations().initCluster(4, 4, false));
    forming.waitUntilConverged();
    SimulatedHost lost = forming.getHost(2);
    lost.crash();
    // Only a log without a quorum needs the appointment of a successor.
    forming.getHost(1).cutPower();
    forming.getHost(1).start();
    forming.startClone(lost, new DiskImage());
    forming.runFor(Duration.ofSeconds(5));
    forming.callNode(
        forming.getHost(0),
        node -> node.getOperations().replaceNode(lost.getId(), null, true, false));

    var fixture = new RepairFixture(builder);
    cluster = fixture.cluster;
    cluster.getNetwork().setFrameListener(this::recordFrame);
    SimulatedHost first = cluster.getHost(0);
    runOutage(fixture);
    sendUnsignedContext(first);
    cluster.callNode(
        first,
        node ->
            node.getContext()
                .rpc()
                .call(
                    cluster.getHost(1).getId(),
                    KeyOffer.METHOD,
                    new KeyOffer(0, List.of()),
                    10_000));
    mergeSkippedWrite(fixture);
    runReadRepairAndCorrection(new RepairFixture(RepairFixture.configureThreeNodes()));

    runHistoryPull(new RepairFixture(RepairFixture.configureThreeNodes()));
    runLaggingPair(new RepairFixture(RepairFixture.configureThreeNodes()));
    runHiddenPause(RepairFixture.configureThreeNodes().build());
    runCoolDownGossip(SimulatedCluster.builder().nodeCount(12).partitionCount(16).build());
    runLargeKey(RepairFixture.configureThreeNodes().build());
    runDelayCheck(RepairFixture.configureThreeNodes().build());
    runUpgrade(RepairFixture.configureThreeNodes().previousRelease().build());
    runDisplacedHandoff(SimulatedCluster.builder().nodeCount(4).build());
    SimulatedHost added = cluster.addHost();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.callNode(added, node -> node.getOperations().addNodes(List.of(added.getId()), false));
    cluster.runFor(Duration.ofSeconds(15));
    cluster.callNode(added, node -> node.getOperations().getQuorumStatus());
    cluster.callNode(first, node -> node.getAdmin().getClusterStatus());
    int partitionIndex = fixture.getPartitionIndex("key0");
    BackupPage page =
        cluster.callNode(
            first, node -> node.getBackup().readPage(cluster.getView(), partitionIndex, null));
    cluster.callNode(
        first,
        node ->
            node.getBackup()
                .restoreEntries(
                    cluster.getView(),
                    partitionIndex,
                    new RestorePage(page, new BackupSource(1, 0, BackupSource.NO_OFFSET))));
    var range = new Response<RangeResult>();
    var query = new RangeQuery(Key.of("{key0}"), KeyRange.ALL, 3);
    first
        .getLoop()
        .execute(
            () -> first.getNode().getRanges().readRange(query, first.getLoop().getNanos(), range));
    cluster.waitForResponse(range).getResult();
    ScanTest.readFirstPage(cluster).getResult();
    ChangeFeedTest.readOneChange(cluster);
    cluster.callNode(first, node -> node.getAdmin().startRepair(true));
    cluster.callNode(first, node -> node.getAdmin().verifyReplicas(cluster.getView(), 30_000));
    cluster.waitUntilConverged();
    cluster.getNetwork().setFrameListener(frame -> {});
    for (SimulatedHost host : cluster.getHosts()) {
      getMessenger(host)
          .getRegisteredTypes()
          .forEach(type -> codecsByMessageId.put(type.id(), type.codec()));
    }
    assertThat(framesByMessageId.keySet()).containsAll(codecsByMessageId.keySet());
  }

  private void mergeSkippedWrite(RepairFixture fixture) {
    SimulatedHost holder = cluster.getFallbacks("skipped").get(0);
    var delta =
        new KeyEntry(Key.of("skipped"), RepairFixture.createWrite("writer", 1, fixture.getNowMs()));
    cluster.callNode(
        holder,
        node ->
            holder
                .getStore()
                .getSkippedWriteSink()
                .mergeWrites(fixture.getPartitionIndex("skipped"), List.of(delta)));
  }

  /** The key is large enough for a fetch in parts. */
  private void runDisplacedHandoff(SimulatedCluster four) {
    SimulatedHost displaced = four.getReplicas("key").get(0);
    SimulatedHost partner = four.getFallbacks("key").get(0);
    SimulatedHost other = four.getReplicas("key").get(1);
    DiskImage image = displaced.getDisk().getImage().copy();
    four.getReplicas("key").subList(1, 3).forEach(four::isolateHost);
    for (int i = 0; i < 3; i++) {
      var request =
          new WriteRequest(
              Key.of("key"), new byte[1 << 20], new byte[] {(byte) ('a' + i)}, 1, null, 0);
      four.waitForResponse(four.submitWrite(displaced, request)).getResult();
    }
    four.writeValue(displaced, "{key}small", "value");
    displaced.crash();
    partner.replaceDisk(new DiskImage());
    four.getNetwork().heal();
    partner.start();
    four.startClone(displaced, image);
    four.runFor(Duration.ofSeconds(10));
    four.callNode(
        other, node -> node.getOperations().replaceNode(displaced.getId(), null, true, false));
    four.getNetwork().setFrameListener(this::recordFrame);
    displaced.start();
    four.runFor(Duration.ofSeconds(20));
  }

  private void runUpgrade(SimulatedCluster previous) {
    previous.getNetwork().setFrameListener(this::recordFrame);

    previous.writeValue(previous.getHost(0), "key", "value");

    previous.finishUpgrade();
  }

  private void runHistoryPull(RepairFixture fixture) {
    fixture.cluster.getNetwork().setFrameListener(this::recordFrame);
    RunPullTest.storeHistory(fixture, fixture.first, fixture.second);
    fixture.runSeconds(10);
  }

  private void runCoolDownGossip(SimulatedCluster largeCluster) {
    largeCluster.getNetwork().setFrameListener(this::recordFrame);
    largeCluster.getHost(7).crash();
    largeCluster.runFor(Duration.ofSeconds(2));
  }

  private void runDelayCheck(SimulatedCluster threeNodes) {
    threeNodes.getNetwork().setFrameListener(this::recordFrame);
    for (SimulatedHost host : threeNodes.getHosts()) {
      threeNodes.getNetwork().delayFrames(host.getId(), SingleKeyScenario.RAFT_MESSAGE_ID, 1_500);
    }
    threeNodes.runFor(Duration.ofSeconds(3));
  }

  private void runLargeKey(SimulatedCluster threeNodes) {
    threeNodes.getHost(2).crash();
    SimulatedHost first = threeNodes.getHost(0);
    threeNodes.writeValue(first, "large", "live");
    // Expired values keep the recorded replies small.
    for (int i = 0; i < 3; i++) {
      var write = new WriteRequest(Key.of("large"), new byte[1 << 20], null, 0, null, 1);
      threeNodes.waitForResponse(threeNodes.submitWrite(first, write)).getResult();
    }
    first.getStore().pauseCollection();
    threeNodes.getHost(1).getStore().pauseCollection();
    threeNodes.runFor(Duration.ofMillis(1500));
    threeNodes.getNetwork().setFrameListener(this::recordFrame);
    ReadResult result =
        threeNodes.waitForResponse(threeNodes.submitRead(first, "large", false)).getResult();
    var valueRead =
        new ReplicaProtocol.ValueRead(Key.of("large"), List.of(result.siblings().get(0).dot()));
    threeNodes.callNode(
        first,
        node ->
            node.getContext()
                .rpc()
                .call(
                    threeNodes.getHost(1).getId(), ReplicaProtocol.READ_VALUES, valueRead, 1_000));
    threeNodes.runFor(Duration.ofSeconds(5));
    var partRequest = new PartRequest(Key.of("large"), KeyState.EMPTY, KeyState.EMPTY);
    threeNodes.callNode(
        first, node -> node.getBackup().readPart(threeNodes.getView(), partRequest));
    threeNodes.getHost(2).start();
    threeNodes.runFor(Duration.ofSeconds(10));

    threeNodes.callNode(first, node -> node.getBackup().readPage(threeNodes.getView(), 0, null));
    var entry = new KeyEntry(Key.of("key"), RepairFixture.createWrite("writer", 1, 1));
    var body =
        new RestorePage(
            new BackupPage(List.of(entry), null), new BackupSource(1, 0, BackupSource.NO_OFFSET));
    int partitionIndex = threeNodes.getView().getPartitionIndex(entry.key().getSlot());
    threeNodes.callNode(
        first, node -> node.getBackup().restoreEntries(threeNodes.getView(), partitionIndex, body));
    var check = new RestoreCheck(body.source(), List.of(entry), List.of(entry));
    threeNodes.callNode(
        first, node -> node.getBackup().checkRestore(threeNodes.getView(), partitionIndex, check));
  }

  /** Causes hints, probes, catch-up and a lookup of keys that are overwritten during it. */
  private void runOutage(RepairFixture fixture) {
    SimulatedHost coordinator = cluster.getReplicas("key").get(0);
    SimulatedHost stopped = cluster.getReplicas("key").get(1);
    cluster.writeValue(coordinator, "key", "deleted");
    cluster.waitUntilConverged();
    DiskImage oldImage = stopped.getDisk().getImage().copy();
    byte[] context =
        cluster
            .waitForResponse(cluster.submitRead(coordinator, "key", false))
            .getResult()
            .context();
    cluster.waitForResponse(
        cluster.submitWrite(
            coordinator, new WriteRequest(Key.of("key"), null, new byte[] {1}, 0, context, 0)));
    cluster.runFor(Duration.ofMillis(RepairFixture.GRACE_MS).plusSeconds(15));
    stopped.replaceDisk(oldImage);
    for (int i = 0; i < 20; i++) {
      cluster.writeValue(coordinator, "key" + i, "value");
    }
    stopped.start();
    fixture.runSeconds(10);
    var write = new KeyEntry(Key.of("key"), createWrite("writer", 1, fixture.getNowMs()));

    var marker = new KeyEntry(write.key(), write.state().retainVersions(version -> false));
    cluster.callNode(
        stopped,
        node ->
            node.getContext()
                .rpc()
                .call(coordinator.getId(), ReplicaProtocol.MERGE_ENTRY, marker, 1_000));
    stopped.cutPower();
    stopped.start();
    for (int sequence = 1; sequence <= 2_000; sequence++) {
      fixture.storeState("key", createWrite("writer", sequence, fixture.getNowMs()), coordinator);
      fixture.runSeconds(0.001);
    }
    fixture.waitUntilCaughtUp();
  }

  private void runReadRepairAndCorrection(RepairFixture fixture) {
    fixture.cluster.getNetwork().setFrameListener(this::recordFrame);
    SimulatedHost[] replicas = {fixture.first, fixture.second, fixture.third};
    KeyState sibling = createWrite("other", 1, fixture.getNowMs() - 60_000);
    // The coordinator holds the only copy, so its read repairs a remote replica.
    fixture.storeState("hot", sibling, fixture.first);
    fixture.runSeconds(0.01);
    fixture.cluster.readValues(fixture.first, "hot");
    fixture.runSeconds(6);
    KeyState resolution = createWrite("writer", 1, fixture.getNowMs(), sibling.vector());
    fixture.storeState("hot", resolution, fixture.first, fixture.second);
    for (int sequence = 2; sequence < 200; sequence++) {
      fixture.runSeconds(0.05);
      fixture.storeState("hot", createWrite("writer", sequence, fixture.getNowMs()), replicas);
    }
  }

  /** Causes the reply to a node that does not know the lag of its writes. */
  private void runLaggingPair(RepairFixture fixture) {
    List<SimulatedHost> pair = List.of(fixture.first, fixture.second);
    pair.forEach(SimulatedHost::crashAndResetMonotonicClock);
    fixture.runSeconds(5);
    fixture.cluster.isolateHost(fixture.third);
    pair.forEach(SimulatedHost::start);
    fixture.runSeconds(3);
    fixture.deleteKey(fixture.first, "key", 1);
    fixture.cluster.getNetwork().heal();
    fixture
        .cluster
        .getNetwork()
        .setFrameFilter((from, to, id) -> id % 128 != SingleKeyScenario.GET_TIME_MESSAGE_ID);
    fixture.cluster.getNetwork().setFrameListener(this::recordFrame);
    fixture.runSeconds(3);
  }

  /** Causes a request for receipts, which a restart has dropped, and then forwarded arrivals. */
  private void runHiddenPause(SimulatedCluster threeNodes) {
    List<SimulatedHost> pair = threeNodes.getHosts().subList(0, 2);
    threeNodes.runFor(Duration.ofSeconds(10));
    var write = new WriteRequest(Key.of("key"), new byte[1], new byte[1], 1, null, 60);
    threeNodes.waitForResponse(threeNodes.submitWrite(pair.get(0), write)).getResult();
    pair.forEach(host -> host.getLoop().suspend());
    threeNodes.runFor(Duration.ofMillis(100));
    threeNodes.getHost(2).crash();
    threeNodes.runFor(Duration.ofSeconds(10));
    threeNodes.getHost(2).start();
    pair.forEach(host -> host.setClockSkewMs(-10_100));
    pair.forEach(host -> host.getLoop().resume());
    threeNodes.getNetwork().setFrameListener(this::recordFrame);
    threeNodes.runFor(Duration.ofSeconds(10));
  }

  private void recordFrame(byte[] frame) {
    framesByMessageId
        .computeIfAbsent(Byte.toUnsignedInt(frame[0]), messageId -> new TreeMap<>())
        .putIfAbsent(Integer.highestOneBit(frame.length), frame);
  }

  private void sendUnsignedContext(SimulatedHost coordinator) {
    Version seen = Version.ofTombstone(new Dot(new Actor(false, new byte[1]), 0, 0), 1);
    VersionVector context = KeyState.ofWrite(seen, VersionVector.EMPTY).vector();
    byte[] token = ContextToken.encode(cluster.getView().getClusterId(), Key.of("key0"), context);
    cluster.waitForResponse(
        cluster.submitWrite(
            coordinator, new WriteRequest(Key.of("key0"), null, null, 0, token, 0)));
  }

  private static Messenger getMessenger(SimulatedHost host) {
    return host.getProcess().context().messenger();
  }

  @Test
  void damagedFrameOfEveryTypeIsCountedAndDropped() {
    Messenger messenger = getMessenger(cluster.getHost(0));
    for (Map<Integer, byte[]> frames : framesByMessageId.values()) {
      Fuzzer.fuzzParser(
          List.copyOf(frames.values()),
          ITERATIONS_PER_TYPE,
          frame -> messenger.receive(cluster.getHost(1).getId(), Unpooled.wrappedBuffer(frame)));
    }

    assertThat(messenger.getMalformedFrameCount())
        .isEqualTo((long) framesByMessageId.size() * ITERATIONS_PER_TYPE);
  }

  /** Bypasses the checksum. {@link Messenger} drops a frame on exactly these two exceptions. */
  @Test
  void everyCodecRefusesOrDecodesDamagedBody() {
    codecsByMessageId.forEach(
        (messageId, codec) -> {
          List<byte[]> bodies = new ArrayList<>();
          for (byte[] frame : framesByMessageId.get(messageId).values()) {
            bodies.add(Arrays.copyOfRange(frame, HEADER_BYTES, frame.length - Integer.BYTES));
          }
          bodies.forEach(codec::fromBytes);
          Fuzzer.fuzzParser(
              bodies,
              ITERATIONS_PER_TYPE,
              body -> {
                try {
                  assertThat(codec.fromBytes(body)).as("messageId=%d", messageId).isNotNull();
                } catch (IllegalArgumentException | IndexOutOfBoundsException expected) {
                  // The frame is dropped.
                }
              });
        });
  }
}
