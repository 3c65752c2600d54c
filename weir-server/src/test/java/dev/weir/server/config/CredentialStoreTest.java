package dev.weir.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.runtime.Settings;
import dev.weir.server.TestCertificate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CredentialStoreTest {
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
    writeFile("auth.peer_secret_file", "old");
    CredentialStore store = createStore("127.0.0.1");
    writeFile("auth.peer_secret_file", "old\nne");
    store.pollFiles();
    assertThat(store.getPeerSecret().matches("ne".getBytes(UTF_8))).isFalse();

    writeFile("auth.peer_secret_file", "old\nnew\n");
    reloadFiles(store);
    writeFile("auth.peer_secret_file", "new");
    reloadFiles(store);

    assertThat(store.getPeerSecret().matches("new".getBytes(UTF_8))).isTrue();
    assertThat(store.getPeerSecret().matches("old".getBytes(UTF_8))).isFalse();
  }

  @Test
  @ExpectedToFail("CL-17: a truncated secret file equals a valid one without a final line feed")
  void acceptsNoTruncatedSecretAtItsStart() throws IOException {
    writeFile("auth.peer_secret_file", "old\nne");

    assertThat(createStore("127.0.0.1").getPeerSecret().matches("ne".getBytes(UTF_8))).isFalse();
  }

  @Test
  @ExpectedToFail("CL-17: a truncated secret file equals a valid one without a final line feed")
  void acceptsNoTruncatedSecretInAFileThatHadNoFinalLineFeed() throws IOException {
    writeFile("auth.peer_secret_file", "old");
    CredentialStore store = createStore("127.0.0.1");

    writeFile("auth.peer_secret_file", "old\nne");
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
    writeFile("auth.password_file", "old");
    writeFile("auth.read_only_password_file", "reader");
    CredentialStore store = createStore("127.0.0.1");
    Credentials previous = store.getAuthenticator().getCredentials();
    writeFile("auth.password_file", lines.replace(';', '\n'));
    assertRefused(store, expectedText);
    Files.delete(directory.resolve("auth.password_file"));
    assertRefused(store, "cannot read");
    assertThat(store.getAuthenticator().getCredentials()).isSameAs(previous);

    writeFile("auth.password_file", "old");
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
