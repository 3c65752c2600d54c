package dev.weir.server.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.runtime.Settings;
import dev.weir.server.ServerSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigurationTest {
  @TempDir Path directory;

  private Settings loadSettings(String text, String... overrides) throws IOException {
    Path file = Files.writeString(directory.resolve("weir.conf"), text);
    return Configuration.loadSettings(ServerSettings.ALL, file, List.of(overrides));
  }

  private Credentials loadText(String text, Map<String, String> environment) throws IOException {
    return new CredentialStore(loadSettings(text), environment, "localhost", unused -> {})
        .getCredentials();
  }

  @Test
  void readsAFileAsEditorsSaveItAndLetsOverridesWin() throws IOException {
    String text = "\uFEFF# comment\r\n\r\n Request.Timeout_MS = 700 \r\nauth.password=a\\b=#c\r\n";
    Credentials credentials = loadText(text, Map.of());

    assertThat(loadSettings(text).get(Coordinator.TIMEOUT_MS)).isEqualTo(700);
    assertThat(credentials.clientPassword().matches("a\\b=#c".getBytes(UTF_8))).isTrue();
    assertThat(List.of(credentials, loadSettings(text)).toString()).doesNotContain("#c");
    Settings overridden = loadSettings(text, "REQUEST.timeout_ms=800");
    assertThat(overridden.get(Coordinator.TIMEOUT_MS)).isEqualTo(800);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "request.timeout=5 | unknown setting request.timeout",
        "timeout=5 | unknown setting timeout",
        "hunter2== | line 1: expected NAME=VALUE",
        "request.timeout_ms=1s | request.timeout_ms=1s: expected an integer",
        "auth.password: hunter2 | line 1: expected NAME=VALUE",
        "auth.password=\"hunter2\" | line 1: write the value of auth.password without quotes",
        "auth.password=hunter2 # note | trailing comment",
        "auth.password = #hunter2 | trailing comment",
        "auth.password=# hunter2 | trailing comment",
        "auth.password=#TODO hunter2 | trailing comment",
        "auth.password=\u200b | auth.password has the invisible character U+200B",
        "auth.password=hunter2;AUTH.password=x | line 2: auth.password is set twice",
        "auth.peer_secret=hunter2 | auth.peer_secret and WEIR_PEER_SECRET differ",
        "auth.password_file= | auth.password_file is empty",
        "auth.operator_password = | auth.operator_password is empty",
        "tls.certificate_file=;tls.key_file= | TLS needs both",
        "auth.password_file=absent.txt | cannot read absent.txt"
      })
  void namesTheCauseAndNoSecret(String lines, String expectedText) {
    assertThatThrownBy(() -> loadText(lines.replace(';', '\n'), Map.of("WEIR_PEER_SECRET", "x")))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedText)
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {" ; unused", "; unused", ";", " ;unused", "x ; note", "// unused", "x // note"})
  void refusesACommentOfAnotherSyntaxAsASecret(String value) {
    assertThatThrownBy(() -> loadText("auth.password=" + value, Map.of()))
        .hasMessageContaining("trailing comment");
  }

  @Test
  void refusesAnEmptyVariableUnlessAnotherSourceHasTheSecret() throws IOException {
    Map<String, String> environment = Map.of("WEIR_PASSWORD", "");

    assertThatThrownBy(() -> loadText("", environment))
        .hasMessageContaining("WEIR_PASSWORD is empty");
    assertThat(loadText("auth.password=hunter2", environment).clientPassword().isSet()).isTrue();
  }

  @Test
  void refusesASecretOnTheCommandLine() {
    assertThatThrownBy(() -> ServerSettings.validateOverrides(List.of("auth.password=hunter2")))
        .hasMessageContaining("WEIR_PASSWORD")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void readsASecretFileAndRefusesAnEmptyOrUtf16One() throws IOException {
    Path file = Files.writeString(directory.resolve("secret"), "hunter2\r\n");
    String text = "auth.peer_secret_file=" + file;
    Secret secret = loadText(text, Map.of()).peerSecret();
    assertThat(secret.matches("hunter2".getBytes(UTF_8))).isTrue();

    Files.writeString(file, "\n");
    assertThatThrownBy(() -> loadText(text, Map.of())).hasMessageContaining("is empty");
    Files.writeString(file, "hunter2", UTF_16);
    assertThatThrownBy(() -> loadText(text, Map.of())).hasMessageContaining("not UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"localhost", ":7400", "h:0", "h:65534", "::1:7400", "a b:1"})
  void refusesAMalformedAddress(String text) {
    assertThatThrownBy(() -> HostPort.parse("--seeds", text)).hasMessageStartingWith("--seeds");
  }

  @Test
  void parsesAnIpv6Address() {
    assertThat(HostPort.parse("--listen", "[::1]:7400")).isEqualTo(new HostPort("::1", 7400));
  }

  @Test
  void documentsEverySettingWithItsDefault() throws IOException {
    List<String> documented =
        Files.readAllLines(Path.of("../docs/configuration.md")).stream()
            .filter(line -> line.matches("\\| `\\w+\\.[\\w.]+` \\|.*"))
            .map(line -> line.replace("`", "").split("\\|", -1))
            .map(cells -> cells[1].strip() + "=" + cells[2].strip())
            .toList();
    assertThat(documented)
        .as("the rows of docs/configuration.md")
        .containsExactlyInAnyOrderElementsOf(
            ServerSettings.ALL.stream()
                .map(setting -> setting.name() + "=" + setting.defaultText())
                .toList());
  }

  @Test
  void refusesABlankSecretInTheEnvironment() {
    assertThatThrownBy(() -> loadText("", Map.of("WEIR_PEER_SECRET", "\r")))
        .hasMessageContaining("WEIR_PEER_SECRET has only whitespace");
  }
}
