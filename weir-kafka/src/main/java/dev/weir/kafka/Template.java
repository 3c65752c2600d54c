package dev.weir.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Text with placeholders such as {@code ${value.id}}, or {@code ${offset|12}} for 12 digits.
 *
 * @param literals the bytes before each placeholder, and then those after the last
 */
record Template(List<byte[]> literals, List<Placeholder> placeholders) {
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          "\\$\\{(?:(key|topic|partition|offset|timestamp|sequence)|(header|value)\\.([^|{}]+))"
              + "(?:\\|(\\d{1,2}))?}");

  /** Where a placeholder takes its bytes from. */
  enum Source {
    KEY,
    TOPIC,
    PARTITION,
    OFFSET,
    TIMESTAMP,
    SEQUENCE,
    HEADER,
    VALUE
  }

  /**
   * @param name that of the header, or the path of the field
   * @param minLength shorter bytes get leading zeros
   */
  record Placeholder(String text, Source source, String name, int minLength) {}

  /** Throws {@link IllegalArgumentException} for an empty text or an unknown placeholder. */
  static Template parse(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException("the template is empty");
    }
    var literals = new ArrayList<byte[]>();
    var placeholders = new ArrayList<Placeholder>();
    int literalStart = 0;
    for (Matcher match = PLACEHOLDER.matcher(text); match.find(); literalStart = match.end()) {
      literals.add(parseLiteral(text.substring(literalStart, match.start())));
      boolean hasName = match.group(1) == null;
      placeholders.add(
          new Placeholder(
              match.group(),
              Source.valueOf(match.group(hasName ? 2 : 1).toUpperCase(Locale.ROOT)),
              hasName ? match.group(3) : "",
              match.group(4) == null ? 0 : Integer.parseInt(match.group(4))));
    }
    literals.add(parseLiteral(text.substring(literalStart)));
    return new Template(literals, placeholders);
  }

  private static byte[] parseLiteral(String literal) {
    if (literal.contains("${")) {
      throw new IllegalArgumentException(
          "unknown placeholder at '%s'; expected ${key}, ${topic}, ${partition}, ${offset}, ${timestamp}, ${sequence}, ${header.NAME} or ${value.FIELD}"
              .formatted(literal.substring(literal.indexOf("${"))));
    }
    return literal.getBytes(UTF_8);
  }

  byte[] render(Function<Placeholder, byte[]> resolver) {
    var values = new byte[placeholders.size()][];
    int length = literals.get(values.length).length;
    for (int index = 0; index < values.length; index++) {
      values[index] = resolver.apply(placeholders.get(index));
      length += literals.get(index).length + getPaddedLength(index, values[index]);
    }
    var output = new byte[length];
    int offset = 0;
    for (int index = 0; index < values.length; index++) {
      offset = copyBytes(literals.get(index), output, offset);
      int valueOffset = offset + getPaddedLength(index, values[index]) - values[index].length;
      Arrays.fill(output, offset, valueOffset, (byte) '0');
      offset = copyBytes(values[index], output, valueOffset);
    }
    copyBytes(literals.get(values.length), output, offset);
    return output;
  }

  private int getPaddedLength(int index, byte[] value) {
    return Math.max(value.length, placeholders.get(index).minLength);
  }

  private static int copyBytes(byte[] source, byte[] target, int offset) {
    System.arraycopy(source, 0, target, offset, source.length);
    return offset + source.length;
  }
}
