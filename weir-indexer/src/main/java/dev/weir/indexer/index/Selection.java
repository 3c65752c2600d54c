package dev.weir.indexer.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.List;
import java.util.function.Predicate;

/**
 * The keys that a query selects.
 *
 * @param maxTimestampMs the latest time of a key's write, inclusive
 * @param isReadable whether the client may read a key
 */
public record Selection(
    Box box, long maxTimestampMs, List<FieldFilter> filters, Predicate<byte[]> isReadable) {
  /** Selects the keys whose field is a string, a number or a literal with a given text. */
  public record FieldFilter(int fieldIndex, byte[] bareJson, byte[] stringJson) {
    public static FieldFilter ofText(int fieldIndex, String text) {
      byte[] stringJson = encodeString(text);
      boolean isBare = !text.startsWith("\"");
      return new FieldFilter(fieldIndex, isBare ? text.getBytes(UTF_8) : stringJson, stringJson);
    }

    /** Returns the one JSON form in which the index keeps a string. */
    public static byte[] encodeString(String text) {
      var json = new StringBuilder("\"");
      JsonStringEncoder.getInstance().quoteAsString(text, json);
      return json.append('"').toString().getBytes(UTF_8);
    }

    boolean matchesFields(byte[] fields) {
      return FieldValues.hasValue(fields, fieldIndex, bareJson)
          || FieldValues.hasValue(fields, fieldIndex, stringJson);
    }
  }

  public Selection(Box box, Predicate<byte[]> isReadable) {
    this(box, Long.MAX_VALUE, List.of(), isReadable);
  }

  boolean selectsRow(RowTable rows, int row) {
    if (!box.containsPosition(rows.getLongitude(row), rows.getLatitude(row))
        || (maxTimestampMs != Long.MAX_VALUE && rows.getTimestampMs(row) > maxTimestampMs)) {
      return false;
    }
    for (int index = 0; index < filters.size(); index++) {
      if (!filters.get(index).matchesFields(rows.getFields(row))) {
        return false;
      }
    }
    return isReadable.test(rows.getKey(row));
  }
}
