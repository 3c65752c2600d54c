package dev.weir.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.request.restore.RestoreRule;
import dev.weir.core.request.restore.StateImport;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.backup.SlotRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither the order of files and pages nor the wall clocks decide which sequences are replaced. */
class ChainRestoreTest {
  private static final SlotRange ALL_SLOTS = new SlotRange(0, 16_383);
  private static final long START_MS = 1_800_000_000_000L;
  private static final long HOUR_MS = 3_600_000;
  private static final long ROLLBACK_MS = 600_000;
  private static final Key KEY = Key.of("a");
  private static final Key OTHER_KEY = Key.of("b");

  private final PrintWriter log = new PrintWriter(Writer.nullWriter());
  @TempDir Path directory;

  @Test
  void hintReplacesLowerSequenceInEarlierPageOfOneIncrement() throws IOException {
    var previous = writeBackup("full", START_MS - HOUR_MS, 0, BackupManifest.Previous.NONE);
    writeBackup(
        "increment",
        START_MS,
        0,
        previous,
        createWrite(KEY, 2, START_MS + 20_000, 0),
        createWrite(OTHER_KEY, 1, START_MS, 0),
        createWrite(KEY, 3, START_MS + 10_000, 0));

    assertThat(restoreSequences("increment")).containsExactly(3L);
  }

  @Test
  void backwardStepOfWallClocksWithinChainRevivesNoValue() throws IOException {
    var previous =
        writeBackup(
            "full",
            START_MS + HOUR_MS,
            -HOUR_MS,
            BackupManifest.Previous.NONE,
            createWrite(KEY, 1, START_MS - 10_000, -HOUR_MS));
    writeBackup(
        "increment", START_MS + 20_000, 0, previous, createWrite(KEY, 2, START_MS + 10_000, 0));

    assertThat(restoreSequences("increment")).containsExactly(2L);
  }

  /** All disks return to snapshots, so both sequences have stamps below the backup's start. */
  @ParameterizedTest
  @CsvSource({"FULL, 0", "FULL, 3600000", "INCREMENT, 0", "INCREMENT, 3600000"})
  void backupThatWasResumedAfterRollbackRevivesNoSequence(BackupKind kind, long resumeDelayMs)
      throws IOException {
    try (var node = new FakeNode("a1")) {
      interruptBackup(node, kind);
      rollBackAndReplaceSequence(node, resumeDelayMs);
      runBackup(node, "resumed", kind);
    }

    assertOnlySuccessorIsRestored();
  }

  @Test
  void rollbackDuringExportOfOneFileRevivesNoSequence() throws IOException {
    try (var node = new FakeNode("a1")) {
      node.clocks = createClocks(START_MS, 0);
      node.pageListener = () -> rollBackAndReplaceSequence(node, 0);
      runBackup(node, "resumed", BackupKind.FULL);
    }

    assertOnlySuccessorIsRestored();
  }

  @Test
  void backupThatWasResumedUnderUnconfirmedClocksRevivesNoSequence() throws IOException {
    try (var node = new FakeNode("a1")) {
      interruptBackup(node, BackupKind.FULL);
      rollBackAndReplaceSequence(node, 0);
      node.clocks = createClocks(START_MS + 60_000, BackupSource.NO_OFFSET);
      runBackup(node, "resumed", BackupKind.FULL);
    }

    assertOnlySuccessorIsRestored();
  }

  /** The sibling's stamp is 3 s below the marker's, and its write time precedes the outage. */
  @Test
  void siblingFromBeforeOutageDatesNoMarkerOfResumedBackup() throws IOException {
    var siblingDot = new Dot(new Actor(true, new byte[2]), 7, 0);
    Version sibling =
        Version.ofValue(siblingDot, START_MS + 1_000, Version.NEVER_EXPIRES, new byte[1])
            .withStamp(START_MS + 1_000, START_MS);
    KeyState deleted =
        createWrite(KEY, 2, START_MS + 4_000, -HOUR_MS).state().retainVersions(it -> false);
    try (var node = new FakeNode("a1")) {
      interruptBackup(node, BackupKind.FULL);
      node.entries =
          List.of(new KeyEntry(KEY, deleted.merge(KeyState.ofWrite(sibling, VersionVector.EMPTY))));
      node.clocks = createClocks(START_MS + HOUR_MS + 600_000, -HOUR_MS);
      runBackup(node, "resumed", BackupKind.FULL);
    }
    writeBackup(
        "other",
        START_MS + HOUR_MS + 3_000,
        -HOUR_MS,
        BackupManifest.Previous.NONE,
        createWrite(KEY, 1, START_MS + 2_000, -HOUR_MS));

    assertThat(restoreSequences("resumed", "other")).containsExactly(7L);
  }

  @Test
  void forwardStepOfWallClocksDuringOneFileRevivesNoValue() throws IOException {
    var none = BackupManifest.Previous.NONE;
    writeBackup("earlier", START_MS, 0, none, createWrite(KEY, 1, START_MS + 10_000, -HOUR_MS));
    writeBackup("later", START_MS + 30_000, 0, none, createWrite(KEY, 2, START_MS + 20_000, 0));

    assertThat(restoreSequences("later", "earlier")).containsExactly(2L);
  }

  private enum BackupKind {
    FULL,
    INCREMENT
  }

  /** Leaves the incomplete backup "resumed", which started at {@link #START_MS}. */
  private void interruptBackup(FakeNode node, BackupKind kind) {

    node.clocks = createClocks(START_MS - HOUR_MS, 0);
    runBackup(node, "previous", BackupKind.FULL);
    node.clocks = createClocks(START_MS, 0);
    var cluster = new PageClient(node.createClient());
    node.errorStatus = 400;
    assertThatThrownBy(() -> runBackup(cluster, "resumed", kind)).hasMessageContaining("--resume");
    node.errorStatus = 0;
  }

  private static void rollBackAndReplaceSequence(FakeNode node, long resumeDelayMs) {
    KeyEntry successor = createWrite(KEY, 2, START_MS + 50_000 - ROLLBACK_MS, -ROLLBACK_MS);
    node.entries = List.of(successor);
    node.changes.add(successor);
    node.clocks = createClocks(START_MS + 60_000 + resumeDelayMs, -ROLLBACK_MS);
  }

  private void assertOnlySuccessorIsRestored() throws IOException {
    writeBackup(
        "other",
        START_MS + 45_000,
        -ROLLBACK_MS,
        BackupManifest.Previous.NONE,
        createWrite(KEY, 1, START_MS + 40_000 - ROLLBACK_MS, -ROLLBACK_MS));

    assertThat(restoreSequences("resumed", "other")).containsExactly(2L);
    assertThat(restoreSequences("other", "resumed")).containsExactly(2L);
  }

  private static BackupSource createClocks(long wallMs, long offsetMs) {
    return new BackupSource(0xa1, wallMs, offsetMs);
  }

  private void runBackup(FakeNode node, String name, BackupKind kind) {
    runBackup(new PageClient(node.createClient()), name, kind);
  }

  private void runBackup(PageClient cluster, String name, BackupKind kind) {
    new BackupWriter(cluster, new ParallelPass(1, log))
        .writeBackup(
            directory.resolve(name),
            ALL_SLOTS,
            /* resumes= */ true,
            kind == BackupKind.INCREMENT ? directory.resolve("previous") : null);
  }

  private static KeyEntry createWrite(Key key, long sequence, long stampMs, long offsetMs) {
    var dot = new Dot(new Actor(true, new byte[1]), sequence, 0);
    Version version =
        Version.ofValue(dot, stampMs - offsetMs, Version.NEVER_EXPIRES, new byte[1])
            .withStamp(stampMs, stampMs - 3_000);
    return new KeyEntry(key, KeyState.ofWrite(version, VersionVector.EMPTY));
  }

  /** Writes one page for each entry, and returns the link to this backup. */
  private BackupManifest.Previous writeBackup(
      String name, long startMs, long offsetMs, BackupManifest.Previous link, KeyEntry... entries)
      throws IOException {
    Path shardDirectory = BackupManifest.getDirectory(directory.resolve(name), ALL_SLOTS);
    Shard shard =
        Shard.create(
            Files.createDirectories(shardDirectory),
            BackupManifest.create(
                "a1", 1, ALL_SLOTS, Instant.ofEpochMilli(startMs), offsetMs, link));
    Queue<KeyEntry> remaining = new ArrayDeque<>(List.of(entries));
    shard
        .getFile(0)
        .writePages(
            afterKey ->
                remaining.isEmpty()
                    ? new BackupPage(List.of(), null)
                    : new BackupPage(List.of(remaining.remove()), KEY));
    shard.markComplete();
    return new BackupManifest.Previous(shardDirectory.toString(), shard.manifest().startedAt());
  }

  /** Applies the command's requests to {@link #KEY} as a replica does. */
  private List<Long> restoreSequences(String... names) throws IOException {
    long nowMs = START_MS + 2 * HOUR_MS;
    KeyState state = KeyState.EMPTY;
    try (var node = new FakeNode("b1")) {
      var target = new RestoreTarget(new PageClient(node.createClient()), Set.of(), directory, log);
      for (String name : names) {
        new BackupReader(directory.resolve(name), ALL_SLOTS)
            .restoreFiles(new ParallelPass(1, log), target);
      }
      for (RestorePage request : node.restoredPages) {
        var time = new WriteTime(nowMs, nowMs - 3_000, nowMs);
        var stateImport = new StateImport(request.source(), 0xb1, time, Bounds.DEFAULT_GRACE_MS);
        var rule = new RestoreRule(stateImport, PinnedLosses.NONE);
        for (KeyEntry entry : request.page().entries()) {
          if (entry.key().equals(KEY)) {
            state = WriteRule.mergeUnchecked(state, rule.createDelta(entry.state(), state));
          }
        }
      }
    }
    return state.selectVisibleVersions(0).versions().stream()
        .filter(it -> it.isLive(nowMs))
        .map(it -> it.dot().sequence())
        .toList();
  }
}
