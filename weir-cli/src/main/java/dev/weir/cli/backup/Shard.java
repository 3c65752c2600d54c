package dev.weir.cli.backup;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import dev.weir.cli.api.CommandException;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.backup.SlotRange;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The directory that one {@code weir backup} command writes: a file for each partition of its
 * slots, and a manifest.
 *
 * <p>Invariant: the manifest is named {@value #INCOMPLETE_NAME} until every file is durable. Each
 * file repeats the manifest in its header, so neither can be exchanged or edited unnoticed.
 */
record Shard(Path directory, BackupManifest manifest) {
  static final String INCOMPLETE_NAME = "incomplete.json";

  private static final String LOCK_NAME = "lock";
  private static final String GAP_NAME = "undelivered-hints.txt";

  /** Creates the directory of {@code slots} if it is absent. */
  static FileChannel openLockFile(Path backupDirectory, SlotRange slots) throws IOException {
    Path directory = BackupManifest.getDirectory(backupDirectory, slots);
    DurableFiles.createDirectories(backupDirectory);
    // The files hold every value in the clear.
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    DurableFiles.syncDirectory(backupDirectory);
    return FileChannel.open(
        directory.resolve(LOCK_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  static Shard create(Path directory, BackupManifest manifest) throws IOException {
    DurableFiles.replaceFile(directory.resolve(INCOMPLETE_NAME), manifest.toBytes());
    return new Shard(directory, manifest);
  }

  static Shard read(Path directory, String manifestName) throws IOException {
    Path file = directory.resolve(manifestName);
    try {
      JsonNode json = BackupManifest.JSON.readTree(file.toFile());
      int formatVersion = json.path("format_version").asInt();
      if (formatVersion < 1 || formatVersion > BackupManifest.FORMAT_VERSION) {
        throw new CommandException(
            "%s has format_version=%s; this release reads versions 1 to %d"
                .formatted(file, json.get("format_version"), BackupManifest.FORMAT_VERSION));
      }
      json.withObject("").putIfAbsent("stamp_offset_ms", LongNode.valueOf(BackupSource.NO_OFFSET));
      json.withObject("")
          .putIfAbsent("previous", BackupManifest.JSON.valueToTree(BackupManifest.Previous.NONE));
      var shard = new Shard(directory, BackupManifest.JSON.treeToValue(json, BackupManifest.class));
      shard.getStartTime();
      return shard;
    } catch (JacksonException e) {
      throw new CommandException(file + " is damaged: " + e.getOriginalMessage(), e);
    } catch (DateTimeParseException e) {
      throw new CommandException(file + " is damaged: " + e.getMessage(), e);
    }
  }

  /** Returns the shard that this increment continues, or null if this is a full backup. */
  @Nullable Shard readPrevious() {
    BackupManifest.Previous link = manifest.previous();
    if (link.equals(BackupManifest.Previous.NONE)) {
      return null;
    }
    Path path = directory.resolve(link.directory());
    String requirement =
        "the chain is incomplete: %s continues the backup of %s in %s"
            .formatted(directory, link.startedAt(), path.normalize());
    try {
      Shard previous = read(path.toRealPath(), BackupManifest.FILE_NAME);
      if (!previous.manifest.startedAt().equals(link.startedAt())
          || !previous.manifest.clusterId().equals(manifest.clusterId())
          || !previous.manifest.slots().equals(manifest.slots())) {
        throw new CommandException(requirement + ", which holds another backup");
      }
      return previous;
    } catch (IOException e) {
      throw new CommandException(requirement + ", which cannot be read: " + e, e);
    }
  }

  /** Returns this shard and all that it continues, newest first. */
  List<Shard> readChain() {
    List<Shard> chain = new ArrayList<>();
    for (Shard shard = this; shard != null; shard = shard.readPrevious()) {
      if (chain.contains(shard)) {
        throw new CommandException(
            "the chain is damaged: " + shard.directory + " continues itself");
      }
      chain.add(shard);
    }
    return chain;
  }

  /** Records why the files may lack writes that got {@code HINTED}, also for a resumed command. */
  void writeGap(String reason) throws IOException {
    DurableFiles.replaceFile(directory.resolve(GAP_NAME), reason.getBytes(StandardCharsets.UTF_8));
  }

  @Nullable String readGap() throws IOException {
    Path file = directory.resolve(GAP_NAME);
    return Files.exists(file) ? Files.readString(file) : null;
  }

  void markComplete() throws IOException {
    Files.move(directory.resolve(INCOMPLETE_NAME), directory.resolve(BackupManifest.FILE_NAME));
    DurableFiles.syncDirectory(directory);
  }

  Instant getStartTime() {
    return Instant.parse(manifest.startedAt());
  }

  List<Integer> listPartitions() {
    return manifest.slots().listPartitions(manifest.partitionCount());
  }

  /** Returns a further file of partition 0, as {@link SavedValues} adds them. */
  PartitionFile getAddedFile(long fileId) {
    return new PartitionFile(directory.resolve("values-%016x.weir".formatted(fileId)), 0, manifest);
  }

  List<PartitionFile> listAddedFiles() {
    try {
      return DurableFiles.listFiles(directory).stream()
          .filter(path -> path.getFileName().toString().matches("values-[0-9a-f]{16}\\.weir"))
          .map(path -> new PartitionFile(path, 0, manifest))
          .toList();
    } catch (IOException e) {
      throw new CommandException("cannot read " + directory + ": " + e, e);
    }
  }

  PartitionFile getFile(int partitionIndex) {
    return new PartitionFile(
        BackupManifest.getFile(directory, partitionIndex), partitionIndex, manifest);
  }
}
