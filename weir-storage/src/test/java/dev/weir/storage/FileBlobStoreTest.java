package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.store.StoreException;
import dev.weir.storage.io.DiskFaults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileBlobStoreTest {
  @AutoClose private final ThreadLoop loop = new ThreadLoop();
  private final DiskFaults faults = new DiskFaults();
  @TempDir private Path directory;

  private FileBlobStore openBlobs() throws IOException {
    return FileBlobStore.open(directory, loop, faults);
  }

  @Test
  void keepsLastOfManyPutsAndIgnoresInterruptedOne() throws IOException {
    try (var blobs = openBlobs()) {
      faults.stall();
      List<CompletableFuture<Void>> puts =
          loop.get(
              () ->
                  IntStream.range(0, 50)
                      .mapToObj(i -> blobs.put("ring", new byte[] {(byte) i}))
                      .toList());
      assertThat(loop.get(() -> blobs.get("ring"))).containsExactly(49);
      assertThat(puts).noneMatch(CompletableFuture::isDone);
      faults.clear();
      puts.forEach(loop::await);
    }
    Files.writeString(directory.resolve("ring.tmp"), "torn");
    try (var blobs = openBlobs()) {
      assertThat(blobs.get("ring")).containsExactly(49);
      assertThat(blobs.get("absent")).isNull();
    }
  }

  @Test
  void reportsFailedPutAndSucceedsLater() throws IOException {
    try (var blobs = openBlobs()) {
      Path conflictingDirectory = Files.createDirectory(directory.resolve("ring.tmp"));
      assertThatThrownBy(() -> loop.call(() -> blobs.put("ring", new byte[1])))
          .hasCauseInstanceOf(StoreException.class);
      Files.delete(conflictingDirectory);
      loop.call(() -> blobs.put("ring", new byte[] {7}));
      assertThatThrownBy(() -> blobs.put("../ring", new byte[1]))
          .hasMessageContaining("name=../ring");
    }
    try (var blobs = openBlobs()) {
      assertThat(blobs.get("ring")).containsExactly(7);
    }
  }

  @Test
  void refusesCorruptBlob() throws IOException {
    Files.writeString(directory.resolve("ring"), "not a blob");
    assertThatThrownBy(this::openBlobs).hasMessageContaining("ring is corrupt");
  }
}
