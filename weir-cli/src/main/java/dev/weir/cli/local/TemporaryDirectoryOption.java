package dev.weir.cli.local;

import dev.weir.cli.api.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the commands that run a temporary cluster. */
public final class TemporaryDirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where the temporary directory is created. Default: $TMPDIR or /var/tmp.")
  // /tmp is often in memory, where a sync does nothing.
  Path parentDirectory = Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp"));

  /**
   * Creates a directory whose name starts with {@code prefix}, if {@code requiredBytes} are free.
   */
  public Path createDirectory(String prefix, long requiredBytes) {
    try {
      long freeBytes = Files.getFileStore(parentDirectory).getUsableSpace();
      if (freeBytes < requiredBytes) {
        throw new CommandException(
            "this run needs %d MiB in %s, which has %d MiB; pass another --dir"
                .formatted(requiredBytes >> 20, parentDirectory, freeBytes >> 20));
      }
      return Files.createTempDirectory(parentDirectory, prefix);
    } catch (IOException e) {
      throw new CommandException("cannot use --dir " + parentDirectory + ": " + e, e);
    }
  }
}
