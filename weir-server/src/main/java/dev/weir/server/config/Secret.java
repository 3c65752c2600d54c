package dev.weir.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A password or shared secret, possibly unset. It never reveals its value. Thread-safe. */
public final class Secret {
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final byte[] value;

  public Secret(String value) {
    this.value = value.getBytes(UTF_8);
  }

  public boolean isSet() {
    return value.length > 0;
  }

  /** Compares in a time that depends on the length of {@code candidate} alone. */
  public boolean matches(byte[] candidate) {
    return MessageDigest.isEqual(candidate, value);
  }

  boolean hasSameValue(Secret other) {
    return isSet() && matches(other.value);
  }

  /** Returns the HMAC-SHA256 of the concatenated {@code parts}. */
  public byte[] computeMac(byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      // HMAC pads its key with zeros, so one zero equals the empty key that SecretKeySpec refuses.
      mac.init(new SecretKeySpec(isSet() ? value : new byte[1], MAC_ALGORITHM));
      for (byte[] part : parts) {
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK provides " + MAC_ALGORITHM, e);
    }
  }

  @Override
  public String toString() {
    return isSet() ? "(set)" : "(unset)";
  }
}
