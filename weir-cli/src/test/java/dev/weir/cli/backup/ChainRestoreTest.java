package dev.weir.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.backup.BackupPage;
import dev.weir.core.backup.RestorePage;
import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.restore.RestoreRule;
import dev.weir.core.restore.StateImport;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The order of a chain's files and pages decides which of a writer's sequences are replaced. */
class ChainRestoreTest {
  private static final SlotRange ALL_SLOTS = new SlotRange(0, 16_383);
  private static final long START_MS = 1_800_000_000_000L;
  private static final long HOUR_MS = 3_600_000;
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
  private List<Long> restoreSequences(String name) throws IOException {
    long nowMs = START_MS + 2 * HOUR_MS;
    KeyState state = KeyState.EMPTY;
    try (var node = new FakeNode("b1")) {
      var target = new RestoreTarget(new PageClient(node.createClient()), directory, log);
      new BackupReader(directory.resolve(name), ALL_SLOTS)
          .restoreFiles(new ParallelPass(1, log), target, false);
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
