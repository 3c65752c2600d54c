package dev.weir.server.backup;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.ring.ClusterView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;

/**
 * Describes one directory of a backup, and names its files.
 *
 * @param startedAt an ISO-8601 instant
 * @param stampOffsetMs see {@link BackupSource}
 * @param previous the backup that an increment continues
 */
public record BackupManifest(
    int formatVersion,
    String clusterId,
    int partitionCount,
    SlotRange slots,
    String startedAt,
    long stampOffsetMs,
    Previous previous) {
  /** {@code directory} is relative to the increment's own. Both are empty for a full backup. */
  public record Previous(String directory, String startedAt) {
    public static final Previous NONE = new Previous("", "");
  }

  /**
   * Version 1 has states of either format, and each key in one entry. Version 2 has no origins and
   * no compression. Version 3 has no lifetimes and no removal times.
   */
  public static final int FORMAT_VERSION = 4;

  public static final String DIRECTORY_PREFIX = "slots-";
  public static final String FILE_NAME = "manifest.json";

  public static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  public BackupManifest {
    ClusterView.checkPartitionCount(partitionCount);
    slots.listPartitions(partitionCount);
  }

  /** Describes a backup that starts now. */
  public static BackupManifest create(
      String clusterId,
      int partitionCount,
      SlotRange slots,
      long stampOffsetMs,
      Previous previous) {
    return create(clusterId, partitionCount, slots, Instant.now(), stampOffsetMs, previous);
  }

  public static BackupManifest create(
      String clusterId,
      int partitionCount,
      SlotRange slots,
      Instant startTime,
      long stampOffsetMs,
      Previous previous) {
    String startedAt = startTime.truncatedTo(ChronoUnit.MILLIS).toString();
    return new BackupManifest(
        FORMAT_VERSION, clusterId, partitionCount, slots, startedAt, stampOffsetMs, previous);
  }

  public static Path getDirectory(Path backupDirectory, SlotRange slots) {
    return backupDirectory.resolve(DIRECTORY_PREFIX + slots);
  }

  public static Path getFile(Path directory, int partitionIndex) {
    return directory.resolve(String.format(Locale.ROOT, "partition-%05d.weir", partitionIndex));
  }

  public boolean hasCompressedPages() {
    return formatVersion >= 3;
  }

  public String formatFileHeader(int partitionIndex) {
    return String.format(
        Locale.ROOT,
        "weir backup %d cluster=%s partition=%d/%d started=%s%s%s\n",
        formatVersion,
        clusterId,
        partitionIndex,
        partitionCount,
        startedAt,
        stampOffsetMs == BackupSource.NO_OFFSET ? "" : " stamp_offset_ms=" + stampOffsetMs,
        previous.equals(Previous.NONE) ? "" : " since=" + previous.startedAt);
  }

  public BackupSource toSource() {
    return new BackupSource(
        HexFormat.fromHexDigitsToLong(clusterId),
        Instant.parse(startedAt).toEpochMilli(),
        stampOffsetMs,
        formatVersion == 1 ? Set.of(BackupSource.Flag.FORMAT_1_BACKUP) : Set.of());
  }

  public byte[] toBytes() throws IOException {
    return JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this);
  }
}
