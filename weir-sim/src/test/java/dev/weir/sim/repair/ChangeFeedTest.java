package dev.weir.sim.repair;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.coordinator.WriteRequest;
import dev.weir.core.feed.ChangeCursor;
import dev.weir.core.feed.ChangeQuery;
import dev.weir.core.feed.ChangeResult;
import dev.weir.core.store.Glob;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.random.RandomSimulation;
import dev.weir.sim.random.SeedRunner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeFeedTest {
  private static final ScanFilter ALL_KEYS =
      new ScanFilter(0, 16_383, new Glob(new byte[] {'*'}), false);

  private RepairFixture fixture;
  private SimulatedCluster cluster;
  private SimulatedHost coordinator;
  private ChangeCursor cursor;
  private int maxKeyCount = 4;

  private void startCluster(SimulatedCluster.Builder builder) {
    fixture = new RepairFixture(builder.setting("tombstone.grace_ms", "5000"));
    cluster = fixture.cluster;
    coordinator = fixture.first;
    assertThat(readEntries()).isEmpty();
  }

  private Response<ChangeResult> submitRead(long blockMs) {
    var response = new Response<ChangeResult>();
    var query = new ChangeQuery(ALL_KEYS, cursor, false, maxKeyCount, blockMs);
    SimulatedHost host = coordinator;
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
      cursor = ChangeCursor.parseToken(page.cursor().encodeToken().getBytes(UTF_8), ALL_KEYS);
    } while (cursor.hasBacklog());
    return entries;
  }

  static void readOneChange(SimulatedCluster cluster) {
    var consumer = new ChangeFeedTest();
    consumer.cluster = cluster;
    consumer.coordinator = cluster.getHost(0);
    consumer.readEntries();
    cluster.writeValue(consumer.coordinator, "changed", "1");
    assertThat(consumer.readEntries()).contains("changed=[1]");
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
    for (SimulatedHost old : List.copyOf(cluster.getHosts())) {
      coordinator = cluster.addHost();
      fixture.runSeconds(3);
      cluster.callNode(
          old, node -> node.getOperations().replaceNode(old.getId(), coordinator.getId(), false));
      fixture.waitUntil(() -> cluster.getView().isBanned(old.getId()), Duration.ofSeconds(60));
      old.crash();
      cluster.waitUntilConverged();
    }

    assertThat(readEntries()).containsOnly("unread=[1]");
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
  void matchesTheHistoryUnderRandomFaults() {
    assertThat(
            SeedRunner.runSeeds(RandomSimulation.FIRST_FEED_SEED, 4, null, failure -> {})
                .failures())
        .isEmpty();
  }
}
