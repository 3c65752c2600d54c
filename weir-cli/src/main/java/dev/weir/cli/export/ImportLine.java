package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.server.data.Arguments;
import dev.weir.server.data.JsonLineParser;
import dev.weir.server.data.LineBuffer;
import dev.weir.server.data.RequestException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One line of {@link JsonLines}, as the writes that store it again. */
record ImportLine(byte[] key, List<Value> values) {
  /** A value without a writer gets one, so that a repeated import adds no sibling. */
  private static final String WRITER_PREFIX = "import-";

  private static final byte[] NO_WRITER = {};

  /** {@code expiresAtMs} is {@link Long#MAX_VALUE} if the line has none. */
  record Value(byte[] bytes, byte[] writer, long sequence, long timestampMs, long expiresAtMs) {}

  /** Throws {@link RequestException} for a malformed line. */
  static ImportLine parseLine(LineBuffer.Line line) {
    return JsonLineParser.parseLine(line, ImportLine::readEntry);
  }

  private static ImportLine readEntry(JsonLineParser parser) throws IOException {
    byte[] key = null;
    List<Value> values = null;
    for (String name; (name = parser.readFieldName()) != null; ) {
      switch (name) {
        case "key" -> key = parser.readBytes();
        case "siblings" -> {
          values = new ArrayList<>(1);
          while (parser.tryEnterElement()) {
            values.add(readValue(parser));
          }
        }
        case "context" -> parser.readBytes();
        default -> throw parser.createFieldError("is not in the format of weir export");
      }
    }
    return new ImportLine(
        requireField("key", key), assignWriters(requireField("siblings", values)));
  }

  /** Skips the writers of an earlier import, because a writer's values replace each other. */
  private static List<Value> assignWriters(List<Value> values) {
    Set<String> usedWriters = new HashSet<>();
    values.forEach(value -> usedWriters.add(new String(value.writer, ISO_8859_1)));
    int nextIndex = 0;
    for (int index = 0; index < values.size(); index++) {
      Value value = values.get(index);
      if (value.writer == NO_WRITER) {
        nextIndex = Math.max(nextIndex, index);
        while (!usedWriters.add(WRITER_PREFIX + nextIndex)) {
          nextIndex++;
        }
        byte[] writer = (WRITER_PREFIX + nextIndex).getBytes(ISO_8859_1);
        values.set(
            index,
            new Value(value.bytes, writer, value.sequence, value.timestampMs, value.expiresAtMs));
      }
    }
    return values;
  }

  private static Value readValue(JsonLineParser parser) throws IOException {
    byte[] bytes = null;
    byte[] writer = null;
    Long sequence = null;
    Long timestampMs = null;
    Long expiresAtMs = null;
    for (String name; (name = parser.readFieldName()) != null; ) {
      switch (name) {
        case "value" -> bytes = parser.readBytes();
        case "writer" -> writer = parser.readBytes();
        case "sequence" -> sequence = readInteger(parser, name);
        case "timestamp_ms" -> timestampMs = readInteger(parser, name);
        case "expires_at_ms" -> expiresAtMs = readInteger(parser, name);
        default -> throw parser.createFieldError("is not in the format of weir export");
      }
    }
    long writtenAtMs = requireField("timestamp_ms", timestampMs);
    return new Value(
        requireField("value", bytes),
        writer == null ? NO_WRITER : writer,
        writer == null ? writtenAtMs : requireField("sequence", sequence),
        writtenAtMs,
        expiresAtMs == null ? Long.MAX_VALUE : expiresAtMs);
  }

  private static @Nullable Long readInteger(JsonLineParser parser, String name) throws IOException {
    byte[] digits = parser.readBytes();
    return digits == null ? null : Arguments.parseInteger(name, digits, 0);
  }

  private static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new RequestException("field '" + name + "' is missing");
    }
    return value;
  }
}
