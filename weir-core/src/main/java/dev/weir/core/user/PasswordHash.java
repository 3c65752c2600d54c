package dev.weir.core.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * A salted SHA-256 of a password, in hexadecimal. A check takes less time than a write, so logins
 * need no queue or cache. The length of the password is what resists guessing (journal/users.md).
 */
public record PasswordHash(String salt, String digest) {
  public static final int MIN_PASSWORD_LENGTH = 16;

  /** Fits in an {@code AUTH}, which is limited to 4 KiB. */
  public static final int MAX_PASSWORD_LENGTH = 512;

  private static final int SALT_BYTES = 16;

  /** Throws {@link IllegalArgumentException}, without the password, if its length is invalid. */
  public static PasswordHash hashPassword(String password, RandomGenerator random) {
    int length = password.codePointCount(0, password.length());
    if (length < MIN_PASSWORD_LENGTH || length > MAX_PASSWORD_LENGTH) {
      throw new IllegalArgumentException(
          "a password has %d characters, but needs %d to %d; create one with `openssl rand -hex 32`"
              .formatted(length, MIN_PASSWORD_LENGTH, MAX_PASSWORD_LENGTH));
    }
    var salt = new byte[SALT_BYTES];
    random.nextBytes(salt);
    HexFormat hex = HexFormat.of();
    return new PasswordHash(
        hex.formatHex(salt), hex.formatHex(computeDigest(salt, password.getBytes(UTF_8))));
  }

  public boolean matches(byte[] password) {
    HexFormat hex = HexFormat.of();
    return MessageDigest.isEqual(computeDigest(hex.parseHex(salt), password), hex.parseHex(digest));
  }

  private static byte[] computeDigest(byte[] salt, byte[] password) {
    try {
      MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
      sha256.update(salt);
      return sha256.digest(password);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }

  @Override
  public String toString() {
    return "(hash)";
  }
}
