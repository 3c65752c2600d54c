package dev.weir.cli.backup;

import dev.weir.cli.api.CommandException;
import dev.weir.core.request.backup.RestoreCheck;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.request.restore.RestoreRule;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends the pages of a restore or a replication link to a cluster. Thread-safe.
 *
 * <p>Invariant: before any replica gets a page, each value that it removes without a record of a
 * later replacement is durable in {@link SavedValues}. See journal/bugs/BK-13.md.
 */
public final class RestoreTarget {
  private final PageClient cluster;
  private final SavedValues savedValues;
  private final Set<BackupSource.Flag> flags;
  private final AtomicLong presumedReplacedCount = new AtomicLong();

  /** Every page gets {@code flags}. Throws {@link CommandException} for an earlier release. */
  public RestoreTarget(
      PageClient cluster, Set<BackupSource.Flag> flags, Path saveDirectory, PrintWriter log) {
    cluster.requireCurrentFormat();
    this.flags = flags;
    this.cluster = cluster;
    savedValues = new SavedValues(saveDirectory, cluster.getClusterId(), log);
  }

  int getPartitionCount() {
    return cluster.getPartitionCount();
  }

  /** Returns the backup of the removed values, or null if there were none. */
  public @Nullable Path findSavedDirectory() {
    return savedValues.findDirectory();
  }

  /** Counts the values that the pages so far have skipped or removed as presumed replaced. */
  public long getPresumedReplacedCount() {
    return presumedReplacedCount.get();
  }

  /** Returns once the page is durable on a quorum. */
  void restorePage(int partitionIndex, RestorePage original) {
    var body = new RestorePage(original.page(), original.source().withFlags(flags));
    List<KeyEntry> entries =
        body.page().entries().stream()
            .filter(it -> RestoreRule.canPresumeReplacement(it.state()))
            .map(RestoreTarget::removeValues)
            .toList();
    if (!entries.isEmpty()) {
      savePresumedReplacedValues(partitionIndex, body.source(), entries);
    }
    presumedReplacedCount.addAndGet(cluster.restorePage(partitionIndex, body));
  }

  private void savePresumedReplacedValues(
      int partitionIndex, BackupSource source, List<KeyEntry> entries) {
    Map<Key, KeyEntry> savedEntries = new HashMap<>();
    while (true) {
      var check = new RestoreCheck(source, entries, List.copyOf(savedEntries.values()));
      List<KeyEntry> unsavedEntries = cluster.checkRestore(partitionIndex, check).entries();
      if (unsavedEntries.isEmpty()) {
        return;
      }
      savedValues.saveEntries(unsavedEntries);
      for (KeyEntry entry : unsavedEntries) {
        savedEntries.merge(
            entry.key(),
            removeValues(entry),
            (left, right) -> new KeyEntry(left.key(), left.state().merge(right.state())));
      }
    }
  }

  private static KeyEntry removeValues(KeyEntry entry) {
    return new KeyEntry(entry.key(), entry.state().toMetadata());
  }
}
