package dev.weir.cli.export;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/**
 * The saved progress of an import. Repeating lines is harmless, so a checkpoint that is damaged or
 * has another {@code scope} is ignored.
 *
 * @param scope identifies the input's content, the cluster and the options
 */
public record ImportCheckpoint(Path file, String scope) implements Import.Checkpoint {
  record Content(String scope, Import.Progress progress) {}

  public Import.Progress loadProgress() throws IOException {
    if (!Files.exists(file)) {
      return Import.Progress.START;
    }
    try {
      Content saved = new ObjectMapper().readValue(file.toFile(), Content.class);
      return saved != null && scope.equals(saved.scope)
          ? Objects.requireNonNullElse(saved.progress, Import.Progress.START)
          : Import.Progress.START;
    } catch (JacksonException e) {
      return Import.Progress.START;
    }
  }

  @Override
  public void saveProgress(Import.Progress progress) throws IOException {
    DurableFiles.replaceFile(
        file, new ObjectMapper().writeValueAsBytes(new Content(scope, progress)));
  }
}
