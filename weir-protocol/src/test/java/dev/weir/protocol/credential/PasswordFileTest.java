package dev.weir.protocol.credential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PasswordFileTest {
  @ParameterizedTest
  @ValueSource(strings = {"%s\n", "\n%s", "\uFEFF%s\r\n", " %s \t\n\n", "%s\r"})
  void readsLinesAsEditorsSaveThem(String lineFormat, @TempDir Path directory) throws IOException {
    String text = lineFormat.formatted("pass word") + lineFormat.formatted("a#b");
    Path file = Files.writeString(directory.resolve("password"), text);

    assertThat(PasswordFile.readPasswords(file)).containsExactly("pass word", "a#b");
    assertThat(PasswordFile.readFirstPassword(file)).isEqualTo("pass word");
  }
}
