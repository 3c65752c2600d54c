package dev.weir.cli.train;

import static java.util.Objects.requireNonNull;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.TemporaryDirectoryOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The server's ahead-of-time cache (JEP 483 and 515): its linked classes, and the method profiles
 * of a run with faults. Code that is compiled from those profiles is not deoptimized when a fault
 * begins. See journal/aot-cache.md.
 *
 * @param file named by {@code bin/weir} after the JDK and the jars, so it is current if it exists
 */
public record AotCache(Path file) {
  /** Empty if the JDK, the footprint or the collector uses no such cache. */
  public static Optional<AotCache> findForLauncher() {
    return Optional.ofNullable(System.getProperty("weir.aot_cache"))
        .map(name -> new AotCache(Path.of(name)));
  }

  public boolean exists() {
    return Files.exists(file);
  }

  public boolean isWritable() {
    return Files.isWritable(getDirectory());
  }

  /**
   * Runs the training on a cluster in a temporary directory, and replaces outdated caches.
   *
   * @param basePort null for any free range
   */
  public void create(
      TemporaryDirectoryOption temporaryDirectory, @Nullable Integer basePort, PrintWriter out)
      throws IOException {
    if (!isWritable()) {
      throw new CommandException("cannot write to " + getDirectory() + "; run as its owner");
    }
    out.println("Training the JVM's ahead-of-time cache, once for this JDK; about a minute");
    Path directory = temporaryDirectory.createDirectory("weir-train-", TrainingRun.MIN_DISK_BYTES);
    var training = new TrainingRun(directory);
    Thread cleanUp =
        new Thread(
            () -> {
              training.destroyCluster();
              LocalCluster.deleteRecursively(directory);
            });
    Runtime.getRuntime().addShutdownHook(cleanUp);
    installFile(training.recordCache(basePort));
    training.destroyCluster();
    out.println("Wrote " + file);
  }

  /** Renames within the directory, so that no starting node maps a partial file. */
  private void installFile(Path source) throws IOException {
    try (DirectoryStream<Path> outdated =
        Files.newDirectoryStream(getDirectory(), "server-*.aot")) {
      for (Path path : outdated) {
        Files.deleteIfExists(path);
      }
    }
    Path partial = getDirectory().resolve("partial-" + ProcessHandle.current().pid() + ".aot");
    Files.move(source, partial, StandardCopyOption.REPLACE_EXISTING);
    try (FileChannel channel = FileChannel.open(partial)) {
      channel.force(true);
    }
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private Path getDirectory() {
    return requireNonNull(file.getParent());
  }
}
