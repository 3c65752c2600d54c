package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import javax.net.ssl.KeyManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientTlsTest extends ClientTestBase {
  private static final String STORE_PASSWORD = "changeit";

  @TempDir Path directory;

  @Test
  void verifiesCertificateAndHostName() throws Exception {
    Path otherHostFile = installCertificate("other", "ip:127.0.0.2");
    assertThatThrownBy(() -> connectClient(builder -> builder.trustFile(otherHostFile)))
        .hasMessageContaining("No subject alternative names matching");
    Path trustFile = installCertificate("node", "ip:127.0.0.1");
    assertThatThrownBy(() -> connectClient(builder -> builder.trustFile(otherHostFile)))
        .hasMessageContaining("PKIX");
    assertThatThrownBy(() -> connectClient(builder -> builder.trustFile(null)))
        .hasMessageContaining("set a trust file")
        .hasStackTraceContaining("WeirClientBuilder.build");
    connectClient(builder -> builder.trustFile(trustFile));
    assertAcknowledged(putMany(100, WRITER));
  }

  /** Makes the cluster serve a new self-signed certificate and returns it as a PEM file. */
  private Path installCertificate(String name, String subjectAlternativeName) throws Exception {
    Path storeFile = directory.resolve(name + ".p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-alias",
                name,
                "-dname",
                "CN=" + name,
                "-ext",
                "san=" + subjectAlternativeName,
                "-keystore",
                storeFile.toString(),
                "-storepass",
                STORE_PASSWORD)
            .start();
    assertThat(keytool.waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), STORE_PASSWORD.toCharArray());
    KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("PKIX");
    keyManagers.init(store, STORE_PASSWORD.toCharArray());
    cluster.sslContext = SslContextBuilder.forServer(keyManagers).build();
    String base64 = Base64.getMimeEncoder().encodeToString(store.getCertificate(name).getEncoded());
    return Files.writeString(
        directory.resolve(name + ".pem"),
        "-----BEGIN CERTIFICATE-----\n" + base64 + "\n-----END CERTIFICATE-----\n");
  }
}
