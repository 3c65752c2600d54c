package dev.weir.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The accepted values of a password or shared secret: none if it is unset, and several during a
 * rotation. It never reveals them. Immutable.
 */
public final class Secret {
  public static final int MAX_VALUE_COUNT = 8;
  public static final int MAC_BYTES = 32;
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final List<byte[]> values;

  /** Empty strings are ignored. */
  public Secret(String... values) {
    this.values =
        Stream.of(values).filter(it -> !it.isEmpty()).map(it -> it.getBytes(UTF_8)).toList();
  }

  public boolean isSet() {
    return !values.isEmpty();
  }

  public int getValueCount() {
    return values.size();
  }

  /** Compares in a time that does not depend on the contents of the values. */
  public boolean matches(byte[] candidate) {
    boolean isMatch = false;
    for (byte[] value : values) {
      isMatch |= MessageDigest.isEqual(candidate, value);
    }
    return isMatch;
  }

  boolean sharesValueWith(Secret other) {
    return values.stream().anyMatch(other::matches);
  }

  /** Returns the HMAC-SHA256 of {@code message} under each value, or under the empty key. */
  public List<byte[]> computeMacs(byte[] message) {
    // HMAC pads its key with zeros, so one zero equals the empty key that SecretKeySpec refuses.
    List<byte[]> keys = isSet() ? values : List.of(new byte[1]);
    return keys.stream().map(key -> computeMac(key, message)).toList();
  }

  private static byte[] computeMac(byte[] key, byte[] message) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(key, MAC_ALGORITHM));
      return mac.doFinal(message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK provides " + MAC_ALGORITHM, e);
    }
  }

  @Override
  public String toString() {
    return isSet() ? "(set)" : "(unset)";
  }
}
