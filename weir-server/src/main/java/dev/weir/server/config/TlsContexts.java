package dev.weir.server.config;

import dev.weir.protocol.credential.PemFile;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * One load of a node's TLS files. Invariant: at that time, a peer with the same trust file would
 * have accepted this node.
 *
 * @param firstToExpire among the node's chain and the trusted certificate that issued it
 */
record TlsContexts(SslContext server, SslContext client, X509Certificate firstToExpire) {
  private static final Comparator<X509Certificate> BY_EXPIRY =
      Comparator.comparing(X509Certificate::getNotAfter);
  private static final int MAX_HANDSHAKE_RECORD_COUNT = 100;
  private static final int HANDSHAKE_BUFFER_BYTES = 128 * 1024;

  /** Throws {@link IllegalArgumentException} with the reason why the files are unusable. */
  static TlsContexts loadFiles(
      Path certificateFile, Path keyFile, Path trustFile, String advertisedHost) {
    List<X509Certificate> chain = PemFile.readCertificates(certificateFile);
    List<X509Certificate> trusted = PemFile.readCertificates(trustFile);
    PrivateKey key = readMatchingKey(keyFile, certificateFile, chain.get(0));
    chain.forEach(certificate -> checkValidity(certificateFile, certificate));
    List<X509Certificate> path = new ArrayList<>(chain);
    trusted.stream()
        .filter(certificate -> isIssuer(certificate, chain.get(chain.size() - 1)))
        .max(BY_EXPIRY)
        .ifPresent(
            root -> {
              checkValidity(trustFile, root);
              path.add(root);
            });
    try {
      var contexts =
          new TlsContexts(
              SslContextBuilder.forServer(key, chain).build(),
              SslContextBuilder.forClient()
                  .trustManager(trusted)
                  .endpointIdentificationAlgorithm("HTTPS")
                  .build(),
              Collections.min(path, BY_EXPIRY));
      contexts.runHandshakeInMemory(advertisedHost);
      return contexts;
    } catch (SSLException e) {
      throw new IllegalArgumentException(
          "the certificate in %s must name the advertised host %s and be trusted by %s: %s"
              .formatted(certificateFile, advertisedHost, trustFile, e.getMessage()),
          e);
    }
  }

  /** The old and the new CA of a rotation can have one name. */
  private static boolean isIssuer(X509Certificate issuer, X509Certificate certificate) {
    try {
      certificate.verify(issuer.getPublicKey());
      return issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** A handshake does not check the dates of a certificate that is itself trusted. */
  private static void checkValidity(Path file, X509Certificate certificate) {
    String subject = "the certificate '" + certificate.getSubjectX500Principal() + "' in " + file;
    Instant notBefore = certificate.getNotBefore().toInstant();
    Instant notAfter = certificate.getNotAfter().toInstant();
    if (Instant.now().isAfter(notAfter)) {
      throw new IllegalArgumentException(subject + " expired at " + notAfter);
    }
    if (Instant.now().isBefore(notBefore)) {
      throw new IllegalArgumentException(subject + " is not valid before " + notBefore);
    }
  }

  private static PrivateKey readMatchingKey(
      Path keyFile, Path certificateFile, X509Certificate certificate) {
    String algorithm = certificate.getPublicKey().getAlgorithm();
    try {
      PrivateKey key =
          KeyFactory.getInstance(algorithm).generatePrivate(PemFile.readPrivateKey(keyFile));
      Signature signer =
          Signature.getInstance(
              switch (algorithm) {
                case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
                case "EC" -> "SHA256withECDSA";
                default -> algorithm;
              });
      signer.initSign(key);
      signer.update(certificate.getEncoded());
      byte[] signature = signer.sign();
      signer.initVerify(certificate.getPublicKey());
      signer.update(certificate.getEncoded());
      if (!signer.verify(signature)) {
        throw new SignatureException("it belongs to another public key");
      }
      return key;
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "the key in %s does not match the first certificate in %s (%s): %s"
              .formatted(keyFile, certificateFile, algorithm, e.getMessage()),
          e);
    }
  }

  /** Applies exactly the peers' rules for names, trust, key usage and algorithms. */
  private void runHandshakeInMemory(String host) throws SSLException {
    SSLEngine dialler = client.newEngine(ByteBufAllocator.DEFAULT, host, 0);
    SSLEngine acceptor = server.newEngine(ByteBufAllocator.DEFAULT);
    ByteBuffer diallerOutput = ByteBuffer.allocate(HANDSHAKE_BUFFER_BYTES);
    ByteBuffer acceptorOutput = ByteBuffer.allocate(HANDSHAKE_BUFFER_BYTES);
    dialler.beginHandshake();
    for (int count = 0; dialler.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING; count++) {
      if (count == MAX_HANDSHAKE_RECORD_COUNT) {
        throw new SSLException("the handshake is incomplete after " + count + " records");
      }
      transferRecord(dialler, diallerOutput, acceptor);
      transferRecord(acceptor, acceptorOutput, dialler);
    }
  }

  private static void transferRecord(SSLEngine sender, ByteBuffer buffer, SSLEngine receiver)
      throws SSLException {
    sender.wrap(ByteBuffer.allocate(0), buffer);
    receiver.unwrap(
        buffer.flip(), ByteBuffer.allocate(receiver.getSession().getApplicationBufferSize()));
    buffer.compact();
    Runnable task;
    while ((task = receiver.getDelegatedTask()) != null) {
      task.run();
    }
  }
}
