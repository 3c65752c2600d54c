package dev.weir.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.core.net.NodeId;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.backup.SlotRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup, a restore or a wait succeeds only with evidence from the clusters. */
class CompletenessTest {
  private static final SlotRange ALL_SLOTS = new SlotRange(0, 16_383);
  private static final Duration SUCCESS_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(2);

  private final StringWriter logText = new StringWriter();
  private final PrintWriter log = new PrintWriter(logText);
  private final ParallelPass pass = new ParallelPass(1, log);
  private final ExecutorService linkThread = Executors.newSingleThreadExecutor();
  private FakeNode source;
  private FakeNode target;
  @TempDir Path directory;

  @BeforeEach
  void startNodes() throws IOException {
    source = new FakeNode("a1");
    target = new FakeNode("b1");
  }

  @AfterEach
  void stopLinkAndNodes() throws InterruptedException {
    linkThread.shutdownNow();
    assertThat(linkThread.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    source.close();
    target.close();
  }

  private void startLink(ClusterSeeds targetSeeds) {
    var link = new Replication(source.createSeeds(), targetSeeds, Set.of(), directory, log);
    CompletableFuture<Void> run =
        CompletableFuture.runAsync(() -> link.runStreams(ALL_SLOTS, 1), linkThread);
    assertComplete();
    assertThat(run).isNotDone();
  }

  private void assertComplete() {
    assertThat(Replication.awaitCompleteness(directory, SUCCESS_TIMEOUT)).isTrue();
  }

  private void assertIncomplete(String expectedError) {
    assertThat(Replication.awaitCompleteness(directory, FAILURE_TIMEOUT)).isFalse();
    assertThat(
            Polling.waitUntil(
                SUCCESS_TIMEOUT,
                () -> {
                  WaitRequests.renewRequest(directory, "test");
                  return ReplicationState.readFrom(directory).findError().contains(expectedError);
                }))
        .isTrue();
  }

  @Test
  void waitOutlastsTheStartOfANewLink() {
    Path linkDirectory = directory.resolve("link");
    var link =
        new Replication(source.createSeeds(), target.createSeeds(), Set.of(), linkDirectory, log);
    linkThread.execute(
        () -> {
          Polling.sleep(Duration.ofSeconds(1));
          link.runStreams(ALL_SLOTS, 1);
        });

    assertThat(Replication.awaitCompleteness(linkDirectory, SUCCESS_TIMEOUT)).isTrue();
  }

  @Test
  void linkLogsTheValuesThatAreOnlyPresumedReplaced() {
    source.entries = List.of(createEntry());
    target.presumedReplacedCount = 3;

    startLink(target.createSeeds());

    assertThat(logText.toString()).containsOnlyOnce("skipped or removed 3 values");
  }

  @Test
  void idleLinkCopiesAllKeysAgainAfterLossInStandby() {
    startLink(target.createSeeds());
    assertThat(source.countRequests("/v1/backup/page")).isEqualTo(1);

    target.lossCount = 1;

    assertComplete();
    assertThat(source.countRequests("/v1/backup/page")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linkRepeatsUnprobedPagesOnlyAfterRestartInStandby(boolean hasRestart) {
    startLink(target.createSeeds());
    target.refusesProbes = true;
    assertIncomplete("no quorum");
    String probedCursor = ReplicationState.readFrom(directory).streams().get(0).cursor();
    source.changes.add(createEntry());
    assertThat(
            Polling.waitUntil(
                SUCCESS_TIMEOUT, () -> ReplicationState.readFrom(directory).countKeys() == 1))
        .isTrue();
    assertThat(ReplicationState.readFrom(directory).streams().get(0).cursor())
        .isEqualTo(probedCursor);

    target.restartCount = hasRestart ? 1 : 0;
    target.refusesProbes = false;

    assertComplete();
    assertThat(ReplicationState.readFrom(directory).countKeys()).isEqualTo(hasRestart ? 2 : 1);
    assertThat(source.countRequests("/v1/backup/page")).isEqualTo(1);
  }

  private static KeyEntry createEntry() {
    var dot = new Dot(new Actor(true, new byte[1]), 1, 0);
    Version value = Version.ofValue(dot, 1, Version.NEVER_EXPIRES, new byte[1]);
    return new KeyEntry(Key.of("key"), KeyState.ofWrite(value, VersionVector.EMPTY));
  }

  @Test
  void linkCopiesAllKeysAgainIfRelease041CouldNotCheckItsStandby() throws IOException {
    writeStateOfRelease040(1);
    ReplicationState saved = ReplicationState.readFrom(directory);
    var unchecked = new ReplicationState.Confirmation("unchecked", 0, List.of(), "");
    new ReplicationState(saved.source(), saved.target(), saved.slots(), saved.streams(), unchecked)
        .writeTo(directory);

    startLink(target.createSeeds());

    assertThat(source.countRequests("/v1/backup/page")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullBackupSavesCursorThatCoversItsExport(boolean hasSoleCopy) throws IOException {
    source.soleHolders = hasSoleCopy ? List.of(new NodeId("n2")) : List.of();
    writeFullBackup();

    assertSavedCursorEndsWith(directory, hasSoleCopy ? "soleconfirmed" : "0confirmed");
  }

  @Test
  void incrementSavesCursorThatCoversItsLargeKey(@TempDir Path incrementDirectory)
      throws IOException {
    writeIncrementWithSoleCopyOfLargeKey(incrementDirectory, /* backlogPageCount= */ 0);

    assertSavedCursorEndsWith(incrementDirectory, "index1soleconfirmed");
  }

  @Test
  void incrementConfirmsLargeKeyBeforeItsNextPage(@TempDir Path incrementDirectory) {
    writeIncrementWithSoleCopyOfLargeKey(incrementDirectory, /* backlogPageCount= */ 1);

    assertThat(source.requestedCursors).last().asString().endsWith("index1soleconfirmed");
  }

  private void writeIncrementWithSoleCopyOfLargeKey(Path incrementDirectory, int backlogPageCount) {
    writeFullBackup();
    KeyEntry entry = createEntry();
    source.entries = List.of(entry);
    source.changes.add(new KeyEntry(entry.key(), entry.state().toMetadata()));
    source.soleHolders = List.of(new NodeId("n2"));
    source.backlogPageCount.set(backlogPageCount);
    new BackupWriter(new PageClient(source.createClient()), pass)
        .writeBackup(incrementDirectory, ALL_SLOTS, false, directory);
  }

  private static void assertSavedCursorEndsWith(Path backupDirectory, String expectedSuffix)
      throws IOException {
    try (Stream<Path> paths = Files.walk(backupDirectory)) {
      assertThat(paths.filter(it -> it.toString().endsWith(".cursor")).toList())
          .singleElement()
          .satisfies(path -> assertThat(path).content().endsWith(expectedSuffix));
    }
  }

  private void writeFullBackup() {
    new BackupWriter(new PageClient(source.createClient()), pass)
        .writeBackup(directory, ALL_SLOTS, false, null);
  }

  @Test
  void fullBackupReportsALossDuringItsExport() {
    source.pageListener = () -> source.lossCount = 1;

    assertThatThrownBy(this::writeFullBackup)
        .hasMessageContaining("lost data or been rolled back during the backup")
        .hasMessageNotContaining("since the last copy");
  }

  @Test
  void refusedIncrementNamesTheCause() {
    writeFullBackup();
    source.lossCount = 1;
    var writer = new BackupWriter(new PageClient(source.createClient()), pass);

    assertThatThrownBy(
            () -> writer.writeBackup(directory.resolve("increment"), ALL_SLOTS, false, directory))
        .hasMessageContaining("node n2 has lost a write; take a full backup")
        .hasMessageNotContaining("START");
  }

  @Test
  void waitFailsWhenStandbyIsAnotherCluster() {
    startLink(target.createSeeds());

    target.clusterId = "b2";

    assertIncomplete("another cluster");
  }

  @Test
  void waitFailsUntilHintsAreDelivered() {
    startLink(target.createSeeds());

    source.hasGap = true;
    assertIncomplete("HINTED may be only on n0, n1");

    source.hasGap = false;
    assertComplete();
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 404, 500})
  void pageFailsOnlyIfAllNodesRefuseIt(int status) throws IOException {
    try (var peer = new FakeNode(source.clusterId)) {
      var seeds =
          new ClusterSeeds(List.of(source.getAddress(), peer.getAddress()), source::createClient);
      var cluster = new PageClient(source.createClient().withTimeout(SUCCESS_TIMEOUT), seeds);

      source.errorStatus = status;
      assertThat(cluster.readPage(0, null).lastKey()).isNull();
      assertThat(peer.countRequests("/v1/backup/page")).isEqualTo(1);

      peer.errorStatus = status;
      assertThatThrownBy(() -> cluster.readPage(0, null)).isInstanceOf(CommandException.class);
      assertThat(peer.countRequests("/v1/backup/page")).isEqualTo(2);
    }
  }

  @Test
  void gapEndsOnlyWhenSomeNodeOfTheClusterReportsNone() throws IOException {
    try (var peer = new FakeNode(source.clusterId)) {
      var seeds =
          new ClusterSeeds(
              List.of(source.getAddress(), target.getAddress(), peer.getAddress()),
              source::createClient);
      var delivery = new HintDelivery(new PageClient(source.createClient(), seeds), ALL_SLOTS);
      source.hasGap = true;
      peer.hasGap = true;
      for (int pollIndex = 0; pollIndex < 3; pollIndex++) {
        assertThat(delivery.findGap()).contains("n0, n1");
      }

      peer.hasGap = false;

      assertThat(Polling.waitUntil(SUCCESS_TIMEOUT, () -> delivery.findGap() == null)).isTrue();
    }
  }

  @Test
  void linkAdoptsRotatedPasswords() {
    startLink(target.createSeeds());

    source.password = "new source password";
    target.password = "new target password";

    assertComplete();
  }

  @Test
  void linkFindsStandbyAtLaterSeed() throws IOException {
    try (var moved = new FakeNode(target.clusterId)) {
      startLink(
          new ClusterSeeds(List.of(target.getAddress(), moved.getAddress()), target::createClient));

      target.clusterId = "b2";

      assertComplete();
    }
  }

  @Test
  void waitIgnoresProgressFromBeforeBackwardClockStep() throws IOException {
    writeStateOfRelease040(System.currentTimeMillis() + FAILURE_TIMEOUT.toMillis() / 2);

    assertThat(Replication.awaitCompleteness(directory, FAILURE_TIMEOUT)).isFalse();
  }

  private void writeStateOfRelease040(long caughtUpAtMs) throws IOException {
    Files.writeString(
        directory.resolve("replication.json"),
        """
        {"source": {"id": "a1", "addresses": []}, "target": {"id": "b1", "addresses": []},
         "slots": {"first": 0, "last": 16383},
         "streams": [{"slots": {"first": 0, "last": 16383}, "cursor": "closs0",
           "copy": {"partition_count": 0, "after_keys": []},
           "caught_up_at_ms": %d, "key_count": 7, "error": ""}]}
        """
            .formatted(caughtUpAtMs));
  }

  @Test
  void directoryOfRelease040Continues() throws IOException {
    writeStateOfRelease040(1);

    startLink(target.createSeeds());

    assertThat(source.countRequests("/v1/backup/page")).isZero();
    assertThat(ReplicationState.readFrom(directory).countKeys()).isEqualTo(7);
  }

  @Test
  void backupWithUndeliveredHintsFailsAndStaysRestorable() {
    source.hasGap = true;
    var writer = new BackupWriter(new PageClient(source.createClient()), pass);

    assertThatThrownBy(() -> writer.writeBackup(directory, ALL_SLOTS, false, null))
        .hasMessageContaining("HINTED may be only on n0")
        .hasMessageEndingWith("take a backup --since this one");

    assertThat(new BackupReader(directory, ALL_SLOTS).verifyFiles(pass).totals().partitionCount())
        .isEqualTo(1);
  }

  @Test
  void targetOfAnEarlierReleaseIsRefused() {
    target.isUpgraded = false;
    var link =
        new Replication(source.createSeeds(), target.createSeeds(), Set.of(), directory, log);

    assertThatThrownBy(() -> link.runStreams(ALL_SLOTS, 1))
        .hasMessageContaining("upgrade that cluster first");
    assertThat(target.countRequests("/v1/restore/page")).isZero();
  }

  @Test
  void incompleteBackupOfAnEarlierFormatIsNotResumed() throws IOException {
    Shard.create(
        Files.createDirectories(BackupManifest.getDirectory(directory, ALL_SLOTS)),
        new BackupManifest(
            3, "a1", 1, ALL_SLOTS, Instant.EPOCH.toString(), 0, BackupManifest.Previous.NONE));
    var writer = new BackupWriter(new PageClient(source.createClient()), pass);

    assertThatThrownBy(() -> writer.writeBackup(directory, ALL_SLOTS, /* resumes= */ true, null))
        .hasMessageContaining("incomplete backup of an earlier release");
  }

  @Test
  void linkLogsTheCauseOfALossInStandby() {
    startLink(target.createSeeds());

    target.lossCount = 1;

    assertComplete();
    assertThat(logText.toString())
        .contains("the standby may have lost data", "node n2 has lost a write")
        .doesNotContain("retain", "START");
  }

  /** Each request takes longer than the link's timeout, and the node runs it all the same. */
  @Test
  void linkFinishesPageOnBusyStandbyWithoutReadingItAgain() {
    source.entries = List.of(createEntry());
    target.restoreDelay = target.createClient().timeout().plusMillis(200);

    startLink(target.createSeeds());

    assertThat(source.countRequests("/v1/backup/page")).isEqualTo(1);
  }
}
