package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** A self-signed certificate for 127.0.0.1 and its key, as PEM files. */
public record TestCertificate(Path certificateFile, Path keyFile, KeyStore store) {
  public static TestCertificate generateFiles(Path directory, String name, String... keytoolOptions)
      throws Exception {
    Path storeFile = directory.resolve(name + ".p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-alias", name, "-keyalg", "EC", "-dname", "CN=" + name));
    command.addAll(List.of("-ext", "san=ip:127.0.0.1", "-storepass", "password", "-keystore"));
    command.add(storeFile.toString());
    command.addAll(List.of(keytoolOptions));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();

    char[] password = "password".toCharArray();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), password);
    byte[] certificate = store.getCertificate(name).getEncoded();
    byte[] key = store.getKey(name, password).getEncoded();
    return new TestCertificate(
        writePem(directory.resolve(name + ".pem"), "CERTIFICATE", certificate),
        writePem(directory.resolve(name + ".key"), "PRIVATE KEY", key),
        store);
  }

  private static Path writePem(Path file, String label, byte[] der) throws IOException {
    String body = Base64.getMimeEncoder().encodeToString(der);
    return Files.writeString(
        file, "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
  }

  /** Returns sockets that trust this certificate. */
  SSLSocketFactory createSocketFactory() throws GeneralSecurityException {
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context.getSocketFactory();
  }
}
