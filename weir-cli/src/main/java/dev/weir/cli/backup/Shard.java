package dev.weir.cli.backup;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.weir.cli.api.CommandException;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.version.BackupSource;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/**
 * The directory that one {@code weir backup} command writes: a file for each partition of its
 * slots, and a manifest.
 *
 * <p>Invariant: the manifest is named {@value #INCOMPLETE_NAME} until every file is durable. Each
 * file repeats the manifest in its header, so neither can be exchanged or edited unnoticed.
 */
record Shard(Path directory, Manifest manifest) {
  /** Version 1 has states of either format, and each key in one entry. */
  static final int FORMAT_VERSION = 2;

  static final String DIRECTORY_PREFIX = "slots-";
  static final String MANIFEST_NAME = "manifest.json";
  static final String INCOMPLETE_NAME = "incomplete.json";

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  /**
   * @param startedAt an ISO-8601 instant; the files hold every write answered OK before it
   */
  record Manifest(
      int formatVersion, String clusterId, int partitionCount, SlotRange slots, String startedAt) {
    Manifest {
      ClusterView.checkPartitionCount(partitionCount);
      slots.listPartitions(partitionCount);
    }

    BackupSource toSource(boolean isFormat1) {
      return new BackupSource(
          HexFormat.fromHexDigitsToLong(clusterId),
          Instant.parse(startedAt).toEpochMilli(),
          isFormat1);
    }
  }

  static Path getDirectory(Path backupDirectory, SlotRange slots) {
    return backupDirectory.resolve(DIRECTORY_PREFIX + slots);
  }

  static Shard create(Path directory, Manifest manifest) throws IOException {
    DurableFiles.replaceFile(
        directory.resolve(INCOMPLETE_NAME),
        JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(manifest));
    return new Shard(directory, manifest);
  }

  static Shard read(Path directory, String manifestName) throws IOException {
    Path file = directory.resolve(manifestName);
    try {
      JsonNode json = JSON.readTree(file.toFile());
      int formatVersion = json.path("format_version").asInt();
      if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
        throw new CommandException(
            "%s has format_version=%s; this release reads versions 1 to %d"
                .formatted(file, json.get("format_version"), FORMAT_VERSION));
      }
      var shard = new Shard(directory, JSON.treeToValue(json, Manifest.class));
      shard.getStartTime();
      return shard;
    } catch (JacksonException e) {
      throw new CommandException(file + " is damaged: " + e.getOriginalMessage(), e);
    } catch (DateTimeParseException e) {
      throw new CommandException(file + " is damaged: " + e.getMessage(), e);
    }
  }

  void markComplete() throws IOException {
    Files.move(directory.resolve(INCOMPLETE_NAME), directory.resolve(MANIFEST_NAME));
    DurableFiles.syncDirectory(directory);
  }

  Instant getStartTime() {
    return Instant.parse(manifest.startedAt());
  }

  List<Integer> listPartitions() {
    return manifest.slots().listPartitions(manifest.partitionCount());
  }

  PartitionFile getFile(int partitionIndex) {
    String header =
        String.format(
            Locale.ROOT,
            "weir backup %d cluster=%s partition=%d/%d started=%s\n",
            manifest.formatVersion(),
            manifest.clusterId(),
            partitionIndex,
            manifest.partitionCount(),
            manifest.startedAt());
    String name = String.format(Locale.ROOT, "partition-%05d.weir", partitionIndex);
    return new PartitionFile(directory.resolve(name), partitionIndex, header, manifest);
  }
}
