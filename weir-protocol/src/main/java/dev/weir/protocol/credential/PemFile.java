package dev.weir.protocol.credential;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads PEM files. Unlike Netty's reader, it refuses a file whose last block is truncated. Failures
 * are {@link IllegalArgumentException}s that name the file and the cause.
 */
public final class PemFile {
  private static final Pattern BLOCK =
      Pattern.compile("([A-Z0-9 ]+)-----(.*?)-----END \\1-----", Pattern.DOTALL);

  private record Block(String label, String base64) {}

  private PemFile() {}

  /** Returns at least one certificate, in the order of the file. */
  public static List<X509Certificate> readCertificates(Path file) {
    List<X509Certificate> certificates = new ArrayList<>();
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (Block block : readBlocks(file, "CERTIFICATE")) {
        var input = new ByteArrayInputStream(decodeBlock(file, block));
        certificates.add((X509Certificate) factory.generateCertificate(input));
      }
    } catch (CertificateException e) {
      throw new IllegalArgumentException(
          file + " has an invalid certificate: " + e.getMessage(), e);
    }
    return certificates;
  }

  /** Returns the first private key, which must be unencrypted PKCS #8. */
  public static PKCS8EncodedKeySpec readPrivateKey(Path file) {
    Block block = readBlocks(file, "PRIVATE KEY").get(0);
    if (!block.label().equals("PRIVATE KEY")) {
      throw new IllegalArgumentException(
          ("%s holds a key of type '%s', which is not unencrypted PKCS #8;"
                  + " convert it with `openssl pkcs8 -topk8 -nocrypt`")
              .formatted(file, block.label()));
    }
    return new PKCS8EncodedKeySpec(decodeBlock(file, block));
  }

  private static List<Block> readBlocks(Path file, String labelSuffix) {
    String[] parts =
        ISO_8859_1.decode(TextFile.readBytes(file)).toString().split("-----BEGIN ", -1);
    List<Block> blocks = new ArrayList<>();
    for (int index = 1; index < parts.length; index++) {
      Matcher matcher = BLOCK.matcher(parts[index]);
      if (!matcher.lookingAt()) {
        throw new IllegalArgumentException(
            file + " is truncated: PEM block " + index + " has no END line");
      }
      if (matcher.group(1).endsWith(labelSuffix)) {
        blocks.add(new Block(matcher.group(1), matcher.group(2)));
      }
    }
    if (blocks.isEmpty()) {
      throw new IllegalArgumentException(
          file + " has no '-----BEGIN " + labelSuffix + "-----' line; expected PEM in ASCII");
    }
    return blocks;
  }

  private static byte[] decodeBlock(Path file, Block block) {
    try {
      return Base64.getMimeDecoder().decode(block.base64());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + " has a PEM block that is not base64", e);
    }
  }
}
