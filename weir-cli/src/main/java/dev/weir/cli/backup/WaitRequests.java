package dev.weir.cli.backup;

import dev.weir.cli.api.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The requests of {@code weir replication wait} to the link of one directory. Each is an empty file
 * that the command keeps creating and the link keeps deleting, so no wall clock is involved.
 */
final class WaitRequests {
  private static final String PREFIX = "wait-request-";

  /** A check scans the source's hints, so it ends soon after its command does. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Path directory;
  private final Map<String, Long> renewalNanosById = new HashMap<>();

  WaitRequests(Path directory) {
    this.directory = directory;
  }

  static void renewRequest(Path directory, String id) {
    Path file = directory.resolve(PREFIX + id);
    try {
      Files.write(file, new byte[0]);
    } catch (IOException e) {
      throw new CommandException(
          "cannot write %s: %s; run this command as the user of `weir replication run`"
              .formatted(file, e),
          e);
    }
  }

  /** Returns whether a file was left to delete. */
  static boolean cancelRequest(Path directory, String id) {
    return directory.resolve(PREFIX + id).toFile().delete();
  }

  /** Returns the ids of the commands that are waiting. */
  Set<String> pollRequests() {
    for (String name : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
      if (name.startsWith(PREFIX)) {
        String id = name.substring(PREFIX.length());
        cancelRequest(directory, id);
        renewalNanosById.put(id, System.nanoTime());
      }
    }
    renewalNanosById.values().removeIf(nanos -> System.nanoTime() - nanos > LIFETIME_NANOS);
    return Set.copyOf(renewalNanosById.keySet());
  }
}
