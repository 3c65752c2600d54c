package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryMonitorTest {
  /** On ext4, the new entry would get the inode number that the deletion has freed. */
  @ParameterizedTest
  @ValueSource(strings = {"blobs", "store/segments"})
  void detectsAnImmediateReplacement(String name, @TempDir Path directory) throws Exception {
    for (String entry : List.of("blobs", "store/segments", "store/index")) {
      Files.createDirectories(directory.resolve(entry));
    }
    for (String entry : List.of("identity", "lock", "store/identity", "store/index/LOCK")) {
      Files.createFile(directory.resolve(entry));
    }
    var failure = new CompletableFuture<Throwable>();
    var monitor = new DirectoryMonitor(directory, failure::complete);
    try (monitor) {
      Files.delete(directory.resolve(name));
      Files.createDirectory(directory.resolve(name));

      assertThat(failure.get(60, TimeUnit.SECONDS))
          .hasMessageContaining(name + " was deleted or replaced");
    }
  }
}
