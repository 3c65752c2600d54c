package dev.weir.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultDirectoryTest {
  @Test
  void refusesAHistoryWithThePreviousKeyNames(@TempDir Path path) throws IOException {
    var directory = new ResultDirectory(path);
    directory.saveHistories(new BenchConfig(), "run", 0, List.of());
    assertThat(directory.loadHistories().histories()).isEmpty();

    Path file = path.resolve("history.json");
    Files.writeString(file, Files.readString(file).replaceFirst("(ersion\"\\s*:\\s*)2", "$11"));

    assertThatThrownBy(directory::loadHistories)
        .hasMessageContaining("has format version 1, expected 2");
  }
}
