package dev.weir.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageCompressionTest {
  @Test
  void libraryIsLoadedFromHomeIfTemporaryDirectoryFails() throws IOException {
    List<File> directories = new ArrayList<>();

    PageCompression.loadFromAnyDirectory(
        directory -> {
          directories.add(directory);
          if (directories.size() == 1) {
            throw new UnsatisfiedLinkError("failed to map segment");
          }
        });

    assertThat(directories).endsWith(new File(System.getProperty("user.home"))).hasSize(2);
  }

  @Test
  void failureNamesTheSetting() {
    assertThatThrownBy(
            () ->
                PageCompression.loadFromAnyDirectory(
                    directory -> {
                      throw new UnsatisfiedLinkError("failed to map segment");
                    }))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("-Djava.io.tmpdir", "noexec");
  }
}
