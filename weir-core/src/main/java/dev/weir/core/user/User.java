package dev.weir.core.user;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A named client or operator.
 *
 * @param passwords several during a rotation
 * @param cursorKey in hexadecimal; it encrypts the user's cursors that hold another user's key
 */
public record User(String name, List<PasswordHash> passwords, Grants grants, String cursorKey) {
  /** The names of the shared passwords start with it. */
  public static final String RESERVED_PREFIX = "default";

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}");

  public User {
    passwords = List.copyOf(passwords);
  }

  /** Throws {@link IllegalArgumentException} unless a user may have {@code name}. */
  public static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a user name has 1 to 64 of the characters A-Z a-z 0-9 _ . @ -, and starts with a letter or digit");
    }
    if (name.toLowerCase(Locale.ROOT).startsWith(RESERVED_PREFIX)) {
      throw new IllegalArgumentException(
          "names that start with '" + RESERVED_PREFIX + "' are reserved for the shared passwords");
    }
  }

  public boolean acceptsPassword(byte[] password) {
    return passwords.stream().anyMatch(hash -> hash.matches(password));
  }

  @Override
  public String toString() {
    return name + " (" + grants + ")";
  }
}
