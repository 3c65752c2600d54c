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
  /** Precedes a password that starts with '#'. Release 0.3.0 refuses such a line as a comment. */
  private static final String VALUE_MARKER = "#value ";

  /** This many hexadecimal digits of a random secret still have 64 bits. */
  private static final int MIN_UNTERMINATED_LENGTH = 16;

  /** Declares that 64 digits follow. It is shorter than {@link #MIN_UNTERMINATED_LENGTH}. */
  private static final String SIZED_PREFIX = "weir-hex64-";

  private static final Pattern INCOMPLETE_SIZED_VALUE =
      Pattern.compile(SIZED_PREFIX + "[0-9a-f]{0,63}");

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
    return parsePasswords(file, TextFile.readText(file));
  }

  /**
   * As {@link #readPasswords}, for a node. Invariant: no truncation of the file makes the node
   * accept a password that is short enough to guess, or a part of one with {@link #SIZED_PREFIX}. A
   * missing line end alone proves no truncation, because Kubernetes, {@code printf} and Notepad
   * write none.
   */
  public static List<String> readAcceptedPasswords(Path file) {
    String text = TextFile.readText(file);
    List<String> passwords = parsePasswords(file, text);
    String lastLine = getUnterminatedLine(text);
    if (INCOMPLETE_SIZED_VALUE.matcher(lastLine).matches()) {
      throw new IllegalArgumentException(
          "%s is truncated: its last value has fewer than 64 digits after '%s'"
              .formatted(file, SIZED_PREFIX));
    }
    if (!lastLine.isEmpty()
        && passwords.get(passwords.size() - 1).length() < MIN_UNTERMINATED_LENGTH) {
      throw new IllegalArgumentException(
          ("%s may be truncated: its last value has fewer than %d characters and no line feed;"
                  + " add one if the value is complete")
              .formatted(file, MIN_UNTERMINATED_LENGTH));
    }
    return passwords;
  }

  private static List<String> parsePasswords(Path file, String text) {
    List<String> lines = text.lines().map(String::strip).toList();
    for (int index = 0; index < lines.size(); index++) {
      checkVisible(file + " line " + (index + 1), lines.get(index));
    }
    List<String> valueLines = lines.stream().filter(it -> !it.isEmpty()).toList();
    if (valueLines.isEmpty()) {
      throw new IllegalArgumentException(file + " is empty; expected one password per line");
    }
    return valueLines.stream().map(line -> parseLine(file, line, valueLines.size())).toList();
  }

  private static String parseLine(Path file, String line, int valueCount) {
    boolean isMarked = line.startsWith(VALUE_MARKER + "#");
    String password = isMarked ? line.substring(VALUE_MARKER.length()) : line;
    // A comment would become a guessable password.
    if (isComment(password) || (!isMarked && valueCount > 1 && password.startsWith("#"))) {
      throw new IllegalArgumentException(
          ("%s has a line that starts with '#', ';' or '//'; a password file cannot have comments, and '%s'"
                  + " must precede a password that starts with '#'")
              .formatted(file, VALUE_MARKER));
    }
    return password;
  }

  /** Returns the text after the last line end, without surrounding whitespace. */
  private static String getUnterminatedLine(String text) {
    return text.substring(Math.max(text.lastIndexOf('\n'), text.lastIndexOf('\r')) + 1).strip();
  }

  /** Returns the password that a client sends. */
  public static String readFirstPassword(Path file) {
    return readPasswords(file).get(0);
  }

  /**
   * Refuses a new password without a line end, if the file had one or if a loaded password starts
   * with it. An interrupted write leaves that, and the start of a password is easier to guess.
   */
  public static void checkNotTruncated(Path file, ByteBuffer loadedBytes, ByteBuffer newBytes) {
    String loadedText = UTF_8.decode(loadedBytes).toString();
    String lastLine = getUnterminatedLine(UTF_8.decode(newBytes).toString());
    List<String> loadedLines = loadedText.lines().map(String::strip).toList();
    if (lastLine.isEmpty() || loadedLines.contains(lastLine)) {
      return;
    }
    if (loadedText.endsWith("\n")) {
      throw new IllegalArgumentException(
          file
              + " may be truncated: it no longer ends with a line feed; add one if it is complete");
    }
    if (loadedLines.stream().anyMatch(line -> line.startsWith(lastLine))) {
      throw new IllegalArgumentException(
          file
              + " may be truncated: it ends with a prefix of a previous value;"
              + " add a line feed if it is complete");
    }
  }

  /** A comment starts with '#', ';' or "//". A single word such as {@code #abc} is a password. */
  public static boolean isComment(String text) {
    return text.matches("(?U)#+|;+|//+|(?:#|;|//).*\\s.*");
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
