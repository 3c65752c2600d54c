package dev.weir.server.peer;

import dev.weir.server.config.Secret;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The proofs that the two sides of one connection share a value of the peer secret. A proof is the
 * HMAC of the sender's role and both hellos under each of the sender's values.
 *
 * <p>A side sends a new proof whenever its values change, so a rotation keeps the connection, and
 * the removal of the last shared value closes it.
 *
 * <p>Thread ownership: the event loop only.
 */
final class SecretProofs {
  private final Supplier<Secret> currentSecret;
  private final boolean isDialler;
  private final byte[] diallerHello;
  private final byte[] acceptorHello;
  private @Nullable Secret provenSecret;
  private byte[] remoteProof = new byte[0];

  SecretProofs(
      Supplier<Secret> currentSecret, boolean isDialler, byte[] localHello, byte[] remoteHello) {
    this.currentSecret = currentSecret;
    this.isDialler = isDialler;
    diallerHello = isDialler ? localHello : remoteHello;
    acceptorHello = isDialler ? remoteHello : localHello;
  }

  byte[] createLocalProof() {
    provenSecret = currentSecret.get();
    var proof = new ByteArrayOutputStream();
    provenSecret.computeMacs(createTranscript(isDialler)).forEach(proof::writeBytes);
    return proof.toByteArray();
  }

  /** Returns whether the secret was reloaded after {@link #createLocalProof}. */
  boolean isLocalProofStale() {
    return !currentSecret.get().equals(provenSecret);
  }

  void setRemoteProof(byte[] proof) {
    remoteProof = proof;
  }

  boolean isRemoteProofValid() {
    if (remoteProof.length % Secret.MAC_BYTES != 0
        || remoteProof.length > Secret.MAX_VALUE_COUNT * Secret.MAC_BYTES) {
      return false;
    }
    boolean isValid = false;
    for (byte[] expected : currentSecret.get().computeMacs(createTranscript(!isDialler))) {
      for (int offset = 0; offset < remoteProof.length; offset += Secret.MAC_BYTES) {
        byte[] actual = Arrays.copyOfRange(remoteProof, offset, offset + Secret.MAC_BYTES);
        isValid |= MessageDigest.isEqual(expected, actual);
      }
    }
    return isValid;
  }

  /** The length prefix keeps a byte from moving between the hellos. */
  private byte[] createTranscript(boolean isFromDialler) {
    return ByteBuffer.allocate(1 + Integer.BYTES + diallerHello.length + acceptorHello.length)
        .put((byte) (isFromDialler ? 1 : 2))
        .putInt(diallerHello.length)
        .put(diallerHello)
        .put(acceptorHello)
        .array();
  }
}
