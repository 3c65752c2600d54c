package dev.weir.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * A directory that counts as a file system of {@link #capacityBytes}. {@link FaultyDisk} fails the
 * segment writes that exceed it. RocksDB's writes cannot be failed, so they show in {@link
 * #minFreeBytes}. Thread-safe.
 */
public final class BoundedVolume {
  private static final int BLOCK_BYTES = 4096;

  public final long capacityBytes;

  /** The lowest measurement. It is negative if the files have exceeded the capacity. */
  final LongAccumulator minFreeBytes = new LongAccumulator(Math::min, Long.MAX_VALUE);

  private final Path directory;

  public BoundedVolume(Path directory, long capacityBytes) {
    this.directory = directory;
    this.capacityBytes = capacityBytes;
  }

  public long getFreeBytes() {
    long freeBytes = capacityBytes - measureUsedBytes();
    minFreeBytes.accumulate(freeBytes);
    return Math.max(0, freeBytes);
  }

  /**
   * Returns the usage at one instant. A single pass could count a deleted segment and also the
   * growth of the reserve file into its space, so two consecutive passes must agree.
   */
  private long measureUsedBytes() {
    Map<Object, Long> previous;
    Map<Object, Long> current = Map.of();
    do {
      previous = current;
      current = new HashMap<>();
      measureFiles(directory.toFile(), current);
    } while (!current.equals(previous));
    return current.values().stream().mapToLong(Long::longValue).sum();
  }

  private static void measureFiles(File parent, Map<Object, Long> bytesByInode) {
    for (File file : parent.listFiles()) {
      try {
        var attributes = Files.readAttributes(file.toPath(), BasicFileAttributes.class);
        if (attributes.isDirectory()) {
          measureFiles(file, bytesByInode);
        } else {
          bytesByInode.put(
              attributes.fileKey(), (attributes.size() + BLOCK_BYTES - 1) & -BLOCK_BYTES);
        }
      } catch (IOException e) {
        // The store has deleted the file since the listing.
      }
    }
  }

  /** Takes {@code byteCount} bytes, as another process would. */
  public void writeForeignBytes(long byteCount) {
    try {
      Files.write(directory.resolve("foreign"), new byte[(int) byteCount], CREATE, APPEND);
    } catch (IOException e) {
      // A real file system of this capacity is full now.
    }
  }

  public void deleteForeignBytes() throws IOException {
    Files.deleteIfExists(directory.resolve("foreign"));
  }
}
