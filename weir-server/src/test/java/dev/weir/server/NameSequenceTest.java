package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NameSequenceTest {
  @Test
  void renamedDirectoryOpensUnderItsNextName(@TempDir Path path) throws IOException {
    String name = NameSequence.resolveName(path, "host.1-0");
    for (String expectedName : List.of("host.1-0.2", "host.1-0.3")) {
      try (DataDirectory directory = DataDirectory.open(path, name)) {
        directory.renameNode(NameSequence.getNextName(name));
      }
      name = NameSequence.resolveName(path, "host.1-0");

      assertThat(name).isEqualTo(expectedName);
    }
    assertThat(NameSequence.resolveName(path, "other-0")).isEqualTo("other-0");
  }
}
