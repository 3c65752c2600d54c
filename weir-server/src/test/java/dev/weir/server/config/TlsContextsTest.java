package dev.weir.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.server.TestCertificate;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsContextsTest {
  @Test
  void reportsExpiryOfIssuingCaBesideNewCaOfTheSameName(@TempDir Path directory) throws Exception {
    var oldCa = TestCertificate.generateFiles(directory, "ca", "-ext", "bc:c", "-validity", "3");
    var newCa =
        TestCertificate.generateFiles(
            Files.createDirectory(directory.resolve("new")),
            "ca",
            "-ext",
            "bc:c",
            "-validity",
            "365");
    Files.copy(directory.resolve("ca.p12"), directory.resolve("node.p12"));
    var node = TestCertificate.generateFiles(directory, "node", "-signer", "ca");
    Path trustFile =
        Files.writeString(
            directory.resolve("trust.pem"),
            Files.readString(oldCa.certificateFile()) + Files.readString(newCa.certificateFile()));

    X509Certificate firstToExpire =
        TlsContexts.loadFiles(node.certificateFile(), node.keyFile(), trustFile, "127.0.0.1")
            .firstToExpire();

    assertThat(firstToExpire).isEqualTo(oldCa.store().getCertificate("ca"));
  }
}
