package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps stored bytes from controlling a terminal: it gets a JSON escape for each control character,
 * and U+FFFD for invalid UTF-8. A pipe or a file gets the bytes unchanged.
 */
public record TerminalEscaper(boolean isTerminal) {
  private static final Pattern FIELD_CONTROLS = Pattern.compile("\\p{Cc}");
  private static final Pattern LINE_CONTROLS = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]");

  public static TerminalEscaper ofStandardOutput() throws IOException {
    return new TerminalEscaper(StandardOutput.isTerminal());
  }

  /** For bytes that must stay within one column of one line. */
  public byte[] escapeField(byte[] bytes) {
    return escapeControls(bytes, FIELD_CONTROLS);
  }

  /** Keeps line feeds and tabs. JSON lines keep their meaning. */
  public byte[] escapeLines(byte[] bytes) {
    return escapeControls(bytes, LINE_CONTROLS);
  }

  private byte[] escapeControls(byte[] bytes, Pattern controls) {
    if (!isTerminal) {
      return bytes;
    }
    return controls
        .matcher(new String(bytes, UTF_8))
        .replaceAll(
            match -> Matcher.quoteReplacement("\\u%04X".formatted((int) match.group().charAt(0))))
        .getBytes(UTF_8);
  }
}
