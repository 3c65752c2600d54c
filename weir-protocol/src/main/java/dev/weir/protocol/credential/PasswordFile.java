package dev.weir.protocol.credential;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The format of a password file, for nodes and clients: one password per line, without surrounding
 * whitespace. Blank lines are ignored. A node accepts every password, and a client sends the first.
 */
public final class PasswordFile {
  /** A control character but tab, a byte order mark, or a space or format character at an end. */
  private static final Pattern INVISIBLE_CHARACTER =
      Pattern.compile("[\\p{Cc}\\uFEFF&&[^\\t]]|\\A[\\p{Z}\\p{Cf}]|[\\p{Z}\\p{Cf}]\\z");

  private PasswordFile() {}

  /**
   * Returns at least one password.
   *
   * @throws IllegalArgumentException with a message that contains no password
   */
  public static List<String> readPasswords(Path file) {
    List<String> lines = TextFile.readText(file).lines().map(String::strip).toList();
    for (int index = 0; index < lines.size(); index++) {
      checkVisible(file + " line " + (index + 1), lines.get(index));
    }
    List<String> passwords = lines.stream().filter(it -> !it.isEmpty()).toList();
    if (passwords.isEmpty()) {
      throw new IllegalArgumentException(file + " is empty; expected one password per line");
    }
    // A comment would become a guessable password.
    if (isComment(passwords.get(0))
        || (passwords.size() > 1 && passwords.stream().anyMatch(it -> it.startsWith("#")))) {
      throw new IllegalArgumentException(
          file + " has a line that starts with '#'; a password file cannot have comments");
    }
    return passwords;
  }

  /** Returns the password that a client sends. */
  public static String readFirstPassword(Path file) {
    return readPasswords(file).get(0);
  }

  /**
   * Refuses a new password without a line end in a file that had one. An interrupted write leaves
   * that, and the start of a password is easy to guess.
   */
  public static void checkNotTruncated(Path file, ByteBuffer loadedBytes, ByteBuffer newBytes) {
    String loadedText = UTF_8.decode(loadedBytes).toString();
    String newText = UTF_8.decode(newBytes).toString();
    String lastLine = newText.substring(newText.lastIndexOf('\n') + 1).strip();
    if (loadedText.endsWith("\n")
        && !lastLine.isEmpty()
        && loadedText.lines().map(String::strip).noneMatch(lastLine::equals)) {
      throw new IllegalArgumentException(
          file
              + " may be truncated: it no longer ends with a line feed; add one if it is complete");
    }
  }

  /** A single word such as {@code #abc} is a password. */
  public static boolean isComment(String text) {
    return text.matches("(?U)#+|#.*\\s.*");
  }

  /** Refuses a secret that differs from what an editor shows, since it can be easy to guess. */
  public static void checkVisible(String location, String secret) {
    Matcher matcher = INVISIBLE_CHARACTER.matcher(secret);
    if (matcher.find()) {
      throw new IllegalArgumentException(
          "%s has the invisible character U+%04X; remove it, and use UTF-8"
              .formatted(location, secret.codePointAt(matcher.start())));
    }
  }
}
