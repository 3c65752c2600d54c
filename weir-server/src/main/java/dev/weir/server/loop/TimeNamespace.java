package dev.weir.server.loop;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;

/** Identifies the offset that Linux adds to this process's monotonic clock. */
final class TimeNamespace {
  private static final Path OFFSETS_FILE = Path.of("/proc/self/timens_offsets");

  private TimeNamespace() {}

  /** Returns a hash of the offsets, which is not 0. */
  static long readId() {
    try {
      return UUID.nameUUIDFromBytes(Files.readAllBytes(OFFSETS_FILE)).getMostSignificantBits();
    } catch (NoSuchFileException e) {
      return 1; // The kernel has no time namespaces.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
