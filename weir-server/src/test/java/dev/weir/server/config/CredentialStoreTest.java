package dev.weir.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.runtime.Settings;
import dev.weir.server.TestCertificate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialStoreTest {
  private static final String LONG_SECRET = "5f1c9a7e03b84d26c1e7f09a3b5d8e42";
  private static TestCertificate first;
  private static TestCertificate second;
  private static TestCertificate expired;

  @TempDir Path directory;
  private final Map<String, String> settings = new HashMap<>();

  @BeforeAll
  static void generateCertificates(@TempDir Path sharedDirectory) throws Exception {
    first = TestCertificate.generateFiles(sharedDirectory, "first", "-validity", "30");
    second = TestCertificate.generateFiles(sharedDirectory, "second", "-validity", "60");
    expired = TestCertificate.generateFiles(sharedDirectory, "expired", "-startdate", "-1y");
  }

  private void writeFile(String settingName, String text) throws IOException {
    settings.put(settingName, Files.writeString(directory.resolve(settingName), text).toString());
  }

  private void installCertificate(TestCertificate certificate) throws IOException {
    writeFile("tls.certificate_file", Files.readString(certificate.certificateFile()));
    writeFile("tls.key_file", Files.readString(certificate.keyFile()));
    writeFile("tls.trust_file", "\uFEFF" + Files.readString(certificate.certificateFile()));
  }

  private CredentialStore createStore(String advertisedHost) {
    return new CredentialStore(new Settings(settings), Map.of(), advertisedHost, unused -> {});
  }

  private static void reloadFiles(CredentialStore store) {
    store.pollFiles();
    store.pollFiles();
  }

  /** Checks that the present files neither replace those of {@code store} nor start a node. */
  private void assertRefused(CredentialStore store, String expectedText) {
    reloadFiles(store);
    assertThat(store.getStatus().reloadErrors()).singleElement().asString().contains(expectedText);
    assertThatThrownBy(() -> createStore("127.0.0.1"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedText);
  }

  private static long getLifetimeDays(CredentialStore store) {
    return TimeUnit.MILLISECONDS.toDays(store.getStatus().certificate().lifetimeMs());
  }

  @Test
  void appliesASecretFileOnlyOnceItIsStable() throws IOException {
    writeFile("auth.peer_secret_file", "old\n");
    CredentialStore store = createStore("127.0.0.1");
    writeFile("auth.peer_secret_file", "old\nne\n");
    store.pollFiles();
    assertThat(store.getPeerSecret().matches("ne".getBytes(UTF_8))).isFalse();

    writeFile("auth.peer_secret_file", "old\nnew\n");
    reloadFiles(store);
    writeFile("auth.peer_secret_file", "new\n");
    reloadFiles(store);

    assertThat(store.getPeerSecret().matches("new".getBytes(UTF_8))).isTrue();
    assertThat(store.getPeerSecret().matches("old".getBytes(UTF_8))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "old\n", "old\r\n"})
  void acceptsNoTruncatedSecretAtItsStart(String earlierLines) throws IOException {
    for (int length = 1; length < 16; length++) {
      writeFile("auth.peer_secret_file", earlierLines + LONG_SECRET.substring(0, length));

      assertThatThrownBy(() -> createStore("127.0.0.1"))
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContainingAll("may be truncated", "line feed");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "old\n%s", "\uFEFFold\r\n%s", "%s\r\nshort\r\n", "%s\nshort\r"})
  void startsWithAFileAsToolsSaveIt(String format) throws IOException {
    writeFile("auth.peer_secret_file", format.formatted(LONG_SECRET));

    assertThat(createStore("127.0.0.1").getPeerSecret().matches(LONG_SECRET.getBytes(UTF_8)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "old\n", "\uFEFF"})
  void acceptsNoPrefixOfASecretInTheDocumentedFormat(String earlierText) throws IOException {
    String secret = "weir-hex64-" + LONG_SECRET.repeat(2);
    for (int length = 1; length < secret.length(); length++) {
      writeFile("auth.peer_secret_file", earlierText + secret.substring(0, length));

      assertThatThrownBy(() -> createStore("127.0.0.1"))
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("truncated")
          .hasMessageNotContaining(LONG_SECRET.substring(0, 4));
    }
    writeFile("auth.peer_secret_file", earlierText + secret);
    assertThat(createStore("127.0.0.1").getPeerSecret().matches(secret.getBytes(UTF_8))).isTrue();
  }

  /** The file is both a complete secret from {@code printf}, and a truncated longer one. */
  @Test
  void ambiguousFileGrantsAccessOnlyWithAllItsSixteenCharacters() throws IOException {
    writeFile("auth.peer_secret_file", LONG_SECRET.substring(0, 16));
    Secret secret = createStore("127.0.0.1").getPeerSecret();

    for (int length = 0; length <= LONG_SECRET.length(); length++) {
      assertThat(secret.matches(LONG_SECRET.substring(0, length).getBytes(UTF_8)))
          .isEqualTo(length == 16);
    }
  }

  @Test
  void refusesAPrefixOfALoadedValueThatHadNoLineFeed() throws IOException {
    writeFile("auth.peer_secret_file", LONG_SECRET);
    CredentialStore store = createStore("127.0.0.1");

    writeFile("auth.peer_secret_file", LONG_SECRET.substring(0, 20));
    reloadFiles(store);

    assertThat(store.getPeerSecret().matches(LONG_SECRET.getBytes(UTF_8))).isTrue();
    assertThat(store.getStatus().reloadErrors()).singleElement().asString().contains("truncated");
  }

  @Test
  void refusesALongValueThatLosesItsLineFeedInPlace() throws IOException {
    writeFile("auth.peer_secret_file", LONG_SECRET + "\n");
    CredentialStore store = createStore("127.0.0.1");

    writeFile("auth.peer_secret_file", LONG_SECRET.substring(0, 20));
    reloadFiles(store);

    assertThat(store.getPeerSecret().matches(LONG_SECRET.getBytes(UTF_8))).isTrue();
    assertThat(store.getStatus().reloadErrors()).singleElement().asString().contains("truncated");
  }

  @Test
  void reloadsAKubernetesSecretThatLosesItsLineFeed() throws IOException {
    publishSecretVersion("..1", "old\n");
    Path file = Files.createSymbolicLink(directory.resolve("secret"), Path.of("..data/secret"));
    settings.put("auth.peer_secret_file", file.toString());
    CredentialStore store = createStore("127.0.0.1");

    publishSecretVersion("..2", "old\n" + LONG_SECRET);
    reloadFiles(store);

    assertThat(store.getStatus().reloadErrors()).isEmpty();
    assertThat(store.getPeerSecret().matches(LONG_SECRET.getBytes(UTF_8))).isTrue();
  }

  /** Switches the link {@code ..data} to a new directory, as the kubelet does. */
  private void publishSecretVersion(String name, String text) throws IOException {
    Files.writeString(Files.createDirectory(directory.resolve(name)).resolve("secret"), text);
    Path link = Files.createSymbolicLink(directory.resolve("..data_tmp"), Path.of(name));
    Files.move(link, directory.resolve("..data"), StandardCopyOption.ATOMIC_MOVE);
  }

  @Test
  void acceptsNoTruncatedSecretInAFileThatHadNoFinalLineFeed() throws IOException {
    writeFile("auth.peer_secret_file", LONG_SECRET);
    CredentialStore store = createStore("127.0.0.1");

    writeFile("auth.peer_secret_file", LONG_SECRET + "\nne");
    reloadFiles(store);

    assertThat(store.getPeerSecret().matches("ne".getBytes(UTF_8))).isFalse();

    writeFile("auth.peer_secret_file", "old\nnew\n");
    reloadFiles(store);
    assertThat(store.getPeerSecret().matches("old".getBytes(UTF_8))).isTrue();
    assertThat(store.getPeerSecret().matches("new".getBytes(UTF_8))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    ";, is empty",
    "old;# new, cannot have comments",
    ";# unused, cannot have comments",
    ";#TODO set this, cannot have comments",
    ";#\u00a0unused, cannot have comments",
    ";##, cannot have comments",
    "new;reader, share a value",
    "1;2;3;4;5;6;7;8;9, more than 8 values"
  })
  void keepsThePreviousPasswordAfterAnInvalidChange(String lines, String expectedText)
      throws IOException {
    writeFile("auth.password_file", "old\n");
    writeFile("auth.read_only_password_file", "reader\n");
    CredentialStore store = createStore("127.0.0.1");
    Credentials previous = store.getCredentials();
    writeFile("auth.password_file", lines.replace(';', '\n') + "\n");
    assertRefused(store, expectedText);
    Files.delete(directory.resolve("auth.password_file"));
    assertRefused(store, "cannot read");
    assertThat(store.getCredentials()).isSameAs(previous);

    writeFile("auth.password_file", "old\n");
    reloadFiles(store);
    assertThat(store.getStatus().reloadErrors()).isEmpty();
  }

  @Test
  void keepsThePreviousCertificateUntilAllTlsFilesAreUsable() throws IOException {
    installCertificate(first);
    CredentialStore store = createStore("127.0.0.1");
    String firstKey = Files.readString(first.keyFile());
    String firstPem = Files.readString(first.certificateFile());

    installCertificate(expired);
    assertRefused(store, "expired at");
    installCertificate(second);
    writeFile("tls.key_file", firstKey);
    assertRefused(store, "does not match the first certificate");
    writeFile("tls.key_file", firstKey.replace("PRIVATE KEY", "EC PRIVATE KEY"));
    assertRefused(store, "not unencrypted PKCS #8");
    installCertificate(second);
    writeFile("tls.trust_file", firstPem);
    assertRefused(store, "be trusted by");
    writeFile(
        "tls.trust_file", Files.readString(second.certificateFile()) + firstPem.substring(0, 99));
    assertRefused(store, "is truncated");
    assertThat(getLifetimeDays(store)).isEqualTo(30);

    installCertificate(second);
    reloadFiles(store);
    assertThat(store.getStatus().reloadErrors()).isEmpty();
    assertThat(getLifetimeDays(store)).isEqualTo(60);
  }

  @Test
  void refusesTheCertificateOfAnotherHost() throws IOException {
    installCertificate(first);
    assertThatThrownBy(() -> createStore("127.0.0.2"))
        .hasMessageContaining("No subject alternative names matching IP address 127.0.0.2");
  }

  @Test
  void acceptsNoSecretThatStaysTruncated() throws IOException {
    writeFile("auth.peer_secret_file", "old\n");
    CredentialStore store = createStore("127.0.0.1");

    writeFile("auth.peer_secret_file", "old\nne");
    reloadFiles(store);

    assertThat(store.getPeerSecret().matches("ne".getBytes(UTF_8))).isFalse();
  }
}
