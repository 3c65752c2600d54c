package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientCredentialsTest {
  @Test
  void keepsItsPasswordWhileTheFileIsTruncated(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("password"), "old\n");
    try (var credentials = new ClientCredentials(null, null, file, null)) {
      assertThat(reloadPassword(credentials, file, "ne")).isEqualTo("old");
      assertThat(reloadPassword(credentials, file, "new\n")).isEqualTo("new");
    }
  }

  private static String reloadPassword(ClientCredentials credentials, Path file, String text)
      throws IOException {
    Files.writeString(file, text);
    credentials.pollFiles();
    credentials.pollFiles(); // The first poll only notes the change.
    return credentials.getPassword();
  }
}
