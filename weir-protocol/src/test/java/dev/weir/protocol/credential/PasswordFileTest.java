package dev.weir.protocol.credential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest(name = "{index}")
  @ValueSource(
      strings = {
        "a\0b\0\r\0\n\0",
        "\u001a",
        "\u00a0",
        "\u200b",
        "\u00a0# hunter2",
        "hunter2\u00a0",
        "\uFEFF\uFEFFhunter2",
        "hunter2\uFEFFnew"
      })
  void refusesAnInvisibleCharacter(String line, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("password"), "old\n" + line);

    assertThatThrownBy(() -> PasswordFile.readPasswords(file))
        .hasMessageContaining("line 2 has the invisible character U+")
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"a\tb", "a\u00a0b", "a\u200db", "\u00e4\u2764\ufe0f"})
  void keepsOtherCharacters(String password, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("password"), password);

    assertThat(PasswordFile.readPasswords(file)).containsExactly(password);
  }

  @Test
  void readsAMarkedPasswordThatStartsWithANumberSign(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("password"), "#value #Zq81xk\r\nnew\r\n");

    assertThat(PasswordFile.readAcceptedPasswords(file)).containsExactly("#Zq81xk", "new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"#production", "#value below", "#value # old", "#value ##"})
  void refusesACommentAndNamesTheMarker(String line, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("password"), line + "\nnew\n");

    assertThatThrownBy(() -> PasswordFile.readPasswords(file))
        .hasMessageContainingAll("cannot have comments", "'#value '");
  }
}
