package dev.weir.cli.backup;

import dev.weir.cli.api.CommandException;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.VersionVector;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.backup.SlotRange;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** The files that cover a range of slots in a backup directory; checks and restores them. */
public final class BackupReader {
  /** The key is the number of later backups in the chain. */
  private final Map<Integer, List<PartitionFile>> filesByAge = new TreeMap<>();

  private final Instant startedAt;

  /** Throws {@link CommandException} unless complete shards of one cluster cover {@code slots}. */
  public BackupReader(Path backupDirectory, SlotRange slots) {
    List<Shard> shards = readShards(backupDirectory, slots);
    BackupManifest first = shards.get(0).manifest();
    Set<Integer> missingPartitions = new HashSet<>(slots.listPartitions(first.partitionCount()));
    Set<Integer> selectedPartitions = Set.copyOf(missingPartitions);
    for (Shard shard : shards) {
      if (!shard.manifest().clusterId().equals(first.clusterId())
          || shard.manifest().partitionCount() != first.partitionCount()) {
        throw new CommandException(
            "%s and %s come from different clusters"
                .formatted(shards.get(0).directory(), shard.directory()));
      }
      getFiles(0).addAll(shard.listAddedFiles());
      List<Shard> chain = shard.readChain();
      for (int partitionIndex : shard.listPartitions()) {
        if (selectedPartitions.contains(partitionIndex)) {

          for (int age = 0; age < chain.size(); age++) {
            getFiles(age).add(chain.get(age).getFile(partitionIndex));
          }
          missingPartitions.remove(partitionIndex);
        }
      }
    }
    if (!missingPartitions.isEmpty()) {
      throw new CommandException(
          "%s is incomplete: %d of %d partitions are in none of %s"
              .formatted(
                  backupDirectory,
                  missingPartitions.size(),
                  selectedPartitions.size(),
                  shards.stream().map(shard -> shard.directory().getFileName()).toList()));
    }
    startedAt =
        shards.stream().map(Shard::getStartTime).min(Comparator.naturalOrder()).orElseThrow();
  }

  private List<PartitionFile> getFiles(int age) {
    return filesByAge.computeIfAbsent(age, unused -> new ArrayList<>());
  }

  /** Reads every byte, and throws {@link CommandException} with the name of a damaged file. */
  public BackupResult verifyFiles(ParallelPass pass) {
    List<PartitionFile> files = filesByAge.values().stream().flatMap(List::stream).toList();
    return new BackupResult(startedAt, pass.run("checked", files, PartitionFile::readPages));
  }

  public BackupResult restoreFiles(ParallelPass pass, RestoreTarget cluster) {

    Function<PartitionFile, FileRestore> createRestore =
        file -> new FileRestore(file, cluster.getPartitionCount(), cluster::restorePage);
    try {
      Predicate<KeyState> isExpiring = BackupReader::hasOnlyExpiringWrites;
      ParallelPass.Totals persistent =
          runNewestFirst(
              pass,
              "restored the keys without a TTL in",
              (file, counter) ->
                  createRestore.apply(file).restorePages(isExpiring.negate(), counter));
      ParallelPass.Totals expiring =
          runNewestFirst(
              pass,
              "restored the other keys in",
              (file, counter) -> createRestore.apply(file).restorePages(isExpiring, counter));
      ParallelPass.Totals totals = addTotals(persistent, expiring);
      return new BackupResult(startedAt, totals);
    } catch (CommandException e) {
      throw new CommandException(
          "the restore is incomplete: " + e.getMessage() + "; it is safe to repeat the command", e);
    }
  }

  /** A replaced value is then skipped, instead of being restored, saved and removed again. */
  private ParallelPass.Totals runNewestFirst(
      ParallelPass pass, String verb, BiConsumer<PartitionFile, Consumer<BackupPage>> task) {
    var totals = new ParallelPass.Totals(0, 0, 0);
    for (List<PartitionFile> files : filesByAge.values()) {
      totals = addTotals(totals, pass.run(verb, files, task));
    }
    return totals;
  }

  private static ParallelPass.Totals addTotals(
      ParallelPass.Totals left, ParallelPass.Totals right) {
    return new ParallelPass.Totals(
        Math.max(left.partitionCount(), right.partitionCount()),
        left.keyCount() + right.keyCount(),
        left.byteCount() + right.byteCount());
  }

  /**
   * A key remembers a write without a TTL for ever. So if one copy of a key has a value and is in
   * the first pass, every newer copy is too, and precedes it.
   */
  private static boolean hasOnlyExpiringWrites(KeyState state) {
    VersionVector vector = state.vector();
    return state.hasExpiringVersion()
        && state.versions().stream().noneMatch(ScanFilter::isPersistentValue)
        && vector.getCoverages().stream().noneMatch(it -> it.getBoundMs() == Bounds.PERMANENT)
        && vector.getFloors().entries().stream().noneMatch(it -> it.boundMs() == Bounds.PERMANENT);
  }

  private static List<Shard> readShards(Path backupDirectory, SlotRange slots) {
    List<Shard> shards = new ArrayList<>();
    try {
      for (Path directory : DurableFiles.listFiles(backupDirectory)) {
        String name = directory.getFileName().toString();
        if (!name.matches(BackupManifest.DIRECTORY_PREFIX + "[0-9]{5}-[0-9]{5}")) {
          continue;
        }
        SlotRange range = SlotRange.parse(name.substring(BackupManifest.DIRECTORY_PREFIX.length()));
        if (range.last() < slots.first() || range.first() > slots.last()) {
          continue;
        }
        if (!Files.exists(directory.resolve(BackupManifest.FILE_NAME))
            && Files.isReadable(directory)) {
          throw new CommandException(
              "the backup is incomplete: %s is missing"
                  .formatted(directory.resolve(BackupManifest.FILE_NAME)));
        }
        shards.add(Shard.read(directory, BackupManifest.FILE_NAME));
      }
    } catch (IOException e) {
      throw new CommandException("cannot read " + backupDirectory + ": " + e, e);
    }
    if (shards.isEmpty()) {
      throw new CommandException(
          "%s has no directory %sFIRST-LAST for slots %s; pass the --dir of `weir backup`"
              .formatted(backupDirectory, BackupManifest.DIRECTORY_PREFIX, slots));
    }
    return shards;
  }
}
