package dev.weir.storage.io;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitPathVerifierTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({
    "delete, 0",
    "delete, 100",
    "replace, 0",
    "replace, 100",
    "move, 100",
    "replace-directory, 100"
  })
  void detectsAChangeAtTheNextCommit(String change, long idleMs) throws Exception {
    Path directory = Files.createDirectory(root.resolve("segments"));
    Path file = Files.createFile(directory.resolve("segment"));
    FileChannel openSegment = FileChannel.open(file);
    try (openSegment) {
      var verifier = new CommitPathVerifier(file);
      verifier.verifyPath();
      Thread.sleep(idleMs); // The kernel's clock must advance too.
      verifier.verifyPath();

      applyChange(change, directory, file);

      assertThatThrownBy(verifier::verifyPath).hasMessageContaining("was deleted or replaced");
      assertThatThrownBy(verifier::verifyPath).hasMessageContaining("was deleted or replaced");
    }
  }

  private void applyChange(String change, Path directory, Path file) throws IOException {
    switch (change) {
      case "delete" -> Files.delete(file);
      case "replace" -> {
        // As rsync -a does, which also restores the directory's modification time.
        FileTime modificationTime = Files.getLastModifiedTime(directory);
        Files.move(Files.createFile(root.resolve("copy")), file, StandardCopyOption.ATOMIC_MOVE);
        Files.setLastModifiedTime(directory, modificationTime);
      }
      case "move" -> Files.move(directory, root.resolve("moved"));
      default -> {
        Files.move(directory, root.resolve("moved"));
        Files.createDirectory(directory);
        Files.createFile(file);
      }
    }
  }
}
