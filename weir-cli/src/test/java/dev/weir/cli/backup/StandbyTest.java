package dev.weir.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.api.Polling;
import dev.weir.cli.local.Ports;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import dev.weir.core.replication.scheduler.SchedulerStatus;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import dev.weir.server.backup.SlotRange;
import dev.weir.storage.state.StorageSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Moves changes between two clusters, by incremental backups and by replication. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StandbyTest {
  private static final SlotRange ALL_SLOTS = new SlotRange(0, 16_383);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private record Cluster(
      List<WeirServer> nodes, WeirClient client, PageClient pages, ClusterSeeds seeds) {
    void putValue(String key, String value, String writer, long sequence) {
      putValue(key, value, WriteOptions.ofWriter(writer, sequence));
    }

    void putValue(String key, String value, WriteOptions options) {
      client.put(key.getBytes(UTF_8), value.getBytes(UTF_8), options).join();
    }

    void deleteKey(String key) {
      byte[] bytes = key.getBytes(UTF_8);
      client.delete(bytes, WriteOptions.ofContext(client.get(bytes).join().context())).join();
    }

    List<Sibling> readSiblings(String key) {
      return client.get(key.getBytes(UTF_8)).join().siblings();
    }
  }

  private final StringWriter log = new StringWriter();
  private final ParallelPass pass = new ParallelPass(2, new PrintWriter(log));
  private final long floorMs = System.currentTimeMillis();
  private AdminClient stoppedNode;
  private Cluster primary;
  private Cluster standby;

  @BeforeAll
  void startClusters(@TempDir Path directory) throws IOException {
    int basePort = Ports.findBasePort(7);
    stoppedNode = createAdminClient(basePort + 60);
    primary = startCluster(directory.resolve("primary"), basePort, 2);
    standby = startCluster(directory.resolve("standby"), basePort + 30, 4);
  }

  private static Cluster startCluster(Path directory, int port, int partitionCount)
      throws IOException {
    List<WeirServer> nodes = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      String name = "n" + index;
      nodes.add(
          WeirServer.start(
              ServerOptions.builder(
                      directory.resolve(name), name, "127.0.0.1:" + (port + 10 * index))
                  .seeds(List.of("127.0.0.1:" + port))
                  .overrides(
                      StorageSettings.SMALL_FOOTPRINT.entrySet().stream()
                          .map(Object::toString)
                          .toList())
                  .build()));
    }
    nodes
        .get(0)
        .queryNode(node -> node.getOperations().initCluster(3, partitionCount, false))
        .join();
    for (WeirServer server : nodes) {
      assertThat(
              Polling.waitUntil(
                  TIMEOUT,
                  () ->
                      server
                          .queryNode(
                              node ->
                                  completedFuture(
                                      node.getRepair()
                                          .getCatchUp()
                                          .isQuorumEligible(partitionCount - 1)))
                          .join()))
          .isTrue();
    }
    return new Cluster(
        nodes,
        WeirClient.builder()
            .seeds("127.0.0.1:" + port)
            .eventLoopThreadCount(1)
            .timeout(TIMEOUT)
            .build(),
        new PageClient(createAdminClient(port)),
        createSeeds(createAdminClient(port).address()));
  }

  private static ClusterSeeds createSeeds(NodeAddress... addresses) {
    return new ClusterSeeds(List.of(addresses), () -> new AdminClient(addresses[0], TIMEOUT, null));
  }

  private static AdminClient createAdminClient(int port) {
    return new AdminClient(new NodeAddress("127.0.0.1", port), TIMEOUT, null);
  }

  @AfterAll
  void stopClusters() {
    for (Cluster cluster : List.of(primary, standby)) {
      cluster.client.close();
      cluster.nodes.forEach(WeirServer::close);
    }
  }

  private void assertEqualKey(String key, int expectedSiblingCount) {
    assertThat(standby.readSiblings(key))
        .as(key)
        .hasSize(expectedSiblingCount)
        .containsExactlyInAnyOrderElementsOf(primary.readSiblings(key));
  }

  private void writeLargeKey(String key) {
    for (String writer : List.of("a", "b", "c")) {
      primary.putValue(key, writer.repeat(800_000), writer, 1);
    }
  }

  private void trimChangeLogs() {
    for (WeirServer server : primary.nodes) {
      server
          .queryNode(
              node -> {
                ChangeLog changes = node.getContext().store().getChangeLog();
                changes.sealBlock();
                changes.trimBlocksBefore(changes.getEndPosition().blockNumber());
                return completedFuture(true);
              })
          .join();
    }
  }

  private long writeBackup(Path directory, Path previous) {
    return new BackupWriter(primary.pages, pass)
        .writeBackup(directory, ALL_SLOTS, false, previous)
        .totals()
        .keyCount();
  }

  @Test
  void restoresAChainOfIncrementsAndRefusesAnIncompleteOne(@TempDir Path directory)
      throws IOException {
    List.of("kept", "replaced", "deleted").forEach(key -> primary.putValue(key, "old", "w", 1));
    writeBackup(directory.resolve("full"), null);
    primary.putValue("replaced", "new", WriteOptions.ofWriter("w", 2).withTtl(Duration.ofHours(1)));
    writeLargeKey("large");
    writeBackup(directory.resolve("first"), directory.resolve("full"));
    primary.deleteKey("deleted");
    Path last = directory.resolve("second");
    assertThat(writeBackup(last, directory.resolve("first"))).isBetween(1L, 2L);

    restoreBackup(last, standby, last);
    assertEqualKey("kept", 1);
    assertEqualKey("replaced", 1);
    assertEqualKey("deleted", 0);
    assertEqualKey("large", 3);

    primary.putValue("unread", "value", "w", 1);
    trimChangeLogs();
    assertThatThrownBy(() -> writeBackup(directory.resolve("late"), last))
        .hasMessageContaining("take a full backup");
    Files.move(directory.resolve("first"), directory.resolve("moved"));
    assertThatThrownBy(() -> new BackupReader(last, ALL_SLOTS))
        .hasMessageContaining("the chain is incomplete");
    writeBackup(directory.resolve("first"), null);
    assertThatThrownBy(() -> new BackupReader(last, ALL_SLOTS))
        .hasMessageContaining("holds another backup");
  }

  /** Other tests trim the change logs, which shortens the time for which an increment yields. */
  @Test
  @Order(1)
  void incrementIsAdmittedAsBackgroundWork(@TempDir Path directory) {
    writeBackup(directory.resolve("full"), null);
    primary.putValue("admitted", "x".repeat(100_000), "w", 1);
    long stampMs =
        primary
                .nodes
                .get(0)
                .queryNode(node -> completedFuture(node.getBackup().getStampMs()))
                .join()
            + Version.MAX_CLOCK_SKEW_MS;
    PageClient pages = primary.pages;
    assertThat(
            Polling.waitUntil(
                TIMEOUT,
                () -> pages.getClusterTime().toEpochMilli() + pages.getStampOffsetMs() > stampMs))
        .isTrue();
    long previousBytes = sumAdmittedBackupBytes();

    writeBackup(directory.resolve("increment"), directory.resolve("full"));

    assertThat(sumAdmittedBackupBytes() - previousBytes).isGreaterThanOrEqualTo(100_000);
  }

  private long sumAdmittedBackupBytes() {
    return primary.nodes.stream()
        .map(
            server ->
                server.queryNode(node -> completedFuture(node.getScheduler().getStatus())).join())
        .flatMap(status -> status.classes().stream())
        .filter(it -> it.workClass() == WorkClass.BACKUP)
        .mapToLong(SchedulerStatus.ClassStatus::admittedBytes)
        .sum();
  }

  @Test
  void chainRestoreNeverShowsValueThatOneWithTtlHasReplaced(@TempDir Path directory) {
    primary.putValue("retired", "old", "w", 1);
    writeBackup(directory.resolve("full"), null);
    primary.putValue("retired", "new", WriteOptions.ofWriter("w", 2).withTtl(Duration.ofHours(1)));
    writeBackup(directory.resolve("increment"), directory.resolve("full"));
    List<Sibling> shownSiblings = new CopyOnWriteArrayList<>();
    var observedCluster =
        new PageClient(new AdminClient(standby.seeds.getAddresses().get(0), TIMEOUT, null)) {
          @Override
          long restorePage(int partitionIndex, RestorePage page) {
            long count = super.restorePage(partitionIndex, page);
            shownSiblings.addAll(standby.readSiblings("retired"));
            return count;
          }
        };

    new BackupReader(directory.resolve("increment"), ALL_SLOTS)
        .restoreFiles(
            pass, new RestoreTarget(observedCluster, Set.of(), directory, new PrintWriter(log)));

    assertThat(shownSiblings).isSubsetOf(primary.readSiblings("retired")).isNotEmpty();
  }

  private Path restoreBackup(Path backup, Cluster cluster, Path saveDirectory) {
    var target = new RestoreTarget(cluster.pages, Set.of(), saveDirectory, new PrintWriter(log));
    new BackupReader(backup, ALL_SLOTS).restoreFiles(pass, target);
    return target.findSavedDirectory();
  }

  /** Uses another origin, so that no floor waits for the primary's horizon. */
  private void mergeIntoPrimary(String key, KeyState state) {
    primary.pages.restorePage(
        SlotRange.getPartitionIndex(Key.of(key).getSlot(), primary.pages.getPartitionCount()),
        new RestorePage(
            new BackupPage(List.of(new KeyEntry(Key.of(key), state)), null),
            new BackupSource(7, System.currentTimeMillis(), BackupSource.NO_OFFSET)));
  }

  private List<Sibling> writeSiblingsWithoutWriter(String key, int valueLength) {
    for (String name : List.of("a", "b", "c")) {
      var dot = new Dot(new Actor(false, name.getBytes(UTF_8)), 0, 0);
      Version value =
          Version.ofValue(
              dot, floorMs - 1, Version.NEVER_EXPIRES, name.repeat(valueLength).getBytes(UTF_8));
      mergeIntoPrimary(key, KeyState.ofWrite(value, VersionVector.EMPTY));
    }
    return primary.readSiblings(key);
  }

  /** Leaves a floor and no range of the key's values, as contexts after an undetected loss do. */
  private void loseValuesInPrimary(String key) {
    mergeIntoPrimary(
        key, KeyState.EMPTY.applyFloors(new PrunedVersionBounds(floorMs, 0, Bounds.PERMANENT)));
    assertThat(primary.readSiblings(key)).isEmpty();
  }

  @Test
  void restoreSavesARestartThatAnEarlierSequenceOfTheBackupReplaces(@TempDir Path directory) {
    primary.putValue("restarted", "earlier", "vehicle", 100);
    writeBackup(directory, null);
    Polling.sleep(Duration.ofMillis(3 * Version.MAX_CLOCK_SKEW_MS));
    standby.putValue("restarted", "restart", "vehicle", 1);

    Path saved = restoreBackup(directory, standby, directory);
    assertEqualKey("restarted", 1);
    restoreBackup(saved, standby, directory);

    assertThat(standby.readSiblings("restarted"))
        .map(it -> new String(it.value(), UTF_8))
        .containsExactly("restart", "earlier");
  }

  @Test
  void restoreAndLinkSaveValuesThatThePrimaryLostUndetected(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path link = directory.resolve("link");
    Path later = directory.resolve("later");
    // These exceed one reply of a restore check.
    List<Sibling> restoredSiblings = writeSiblingsWithoutWriter("lost before backup", 800_000);
    List<Sibling> linkedSiblings = writeSiblingsWithoutWriter("lost after backup", 1);
    replicateUntilCaughtUp(primary, standby, link);
    loseValuesInPrimary("lost before backup");
    writeBackup(later, null);
    loseValuesInPrimary("lost after backup");

    Path regularFile = Files.createFile(directory.resolve("file"));
    assertThatThrownBy(() -> restoreBackup(later, standby, regularFile))
        .hasMessageContaining("--save-dir");
    assertThat(standby.readSiblings("lost before backup")).hasSize(3);

    Path saved = restoreBackup(later, standby, later);
    replicateUntilCaughtUp(primary, standby, link);
    assertEqualKey("lost before backup", 0);
    assertEqualKey("lost after backup", 0);

    restoreBackup(saved, standby, directory);
    restoreBackup(link.resolve(saved.getFileName()), primary, directory);
    replicateUntilCaughtUp(primary, standby, link);
    assertThat(restoreBackup(later, standby, later)).isNull();
    assertThat(standby.readSiblings("lost before backup"))
        .containsExactlyInAnyOrderElementsOf(restoredSiblings);
    assertThat(primary.readSiblings("lost after backup"))
        .containsExactlyInAnyOrderElementsOf(linkedSiblings);
    assertEqualKey("lost after backup", 3);
  }

  private void replicateUntilCaughtUp(Cluster source, Cluster target, Path directory)
      throws InterruptedException {
    replicateUntilCaughtUp(source.seeds, target.seeds, directory);
  }

  @Test
  void linkStartsWhileItsSeedsAreDown(@TempDir Path directory) throws InterruptedException {
    var twoSeeds = createSeeds(stoppedNode.address(), primary.seeds.getAddresses().get(0));
    replicateUntilCaughtUp(twoSeeds, standby.seeds, directory);
    primary.putValue("after restart", "1", "vehicle", 1);

    var stoppedSeed = createSeeds(stoppedNode.address());
    replicateUntilCaughtUp(stoppedSeed, stoppedSeed, directory);

    assertEqualKey("after restart", 1);
    assertThat(log.toString()).contains("cannot reach " + stoppedNode.address());
  }

  private void replicateUntilCaughtUp(ClusterSeeds source, ClusterSeeds target, Path directory)
      throws InterruptedException {
    ExecutorService thread = Executors.newSingleThreadExecutor();
    var replication = new Replication(source, target, Set.of(), directory, new PrintWriter(log));
    Future<?> run = thread.submit(() -> replication.runStreams(ALL_SLOTS, 8));
    boolean isCaughtUp = Replication.awaitCompleteness(directory, TIMEOUT);
    assertThat(run).isNotDone();
    thread.shutdownNow();
    assertThat(thread.awaitTermination(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    assertThat(isCaughtUp).as("%s", log).isTrue();
  }

  @Test
  void replicatesAcrossRestartsAnExpiredCursorAndAFailback(@TempDir Path directory)
      throws InterruptedException {
    Path forward = directory.resolve("forward");
    primary.putValue("position", "1", "vehicle", 1);
    primary.putValue("job", "parcel", WriteOptions.NONE);
    writeLargeKey("copied");
    replicateUntilCaughtUp(primary, standby, forward);
    primary.putValue("position", "2", "vehicle", 2);
    writeLargeKey("followed");
    replicateUntilCaughtUp(primary, standby, forward);
    assertEqualKey("position", 1);
    assertEqualKey("job", 1);
    assertEqualKey("copied", 3);
    assertEqualKey("followed", 3);

    primary.deleteKey("job");
    trimChangeLogs();
    replicateUntilCaughtUp(primary, standby, forward);
    assertThat(log.toString()).contains("copying all keys again");
    assertEqualKey("job", 0);

    primary.putValue("position", "not replicated", "vehicle", 3);
    standby.putValue("position", "4", "vehicle", 4);
    standby.deleteKey("copied");
    replicateUntilCaughtUp(standby, primary, directory.resolve("reverse"));
    assertEqualKey("position", 1);
    assertEqualKey("copied", 0);
    assertThatThrownBy(
            () ->
                new Replication(
                        standby.seeds, primary.seeds, Set.of(), forward, new PrintWriter(log))
                    .runStreams(ALL_SLOTS, 1))
        .hasMessageContaining("use a new --dir");
  }
}
