package dev.weir.indexer.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.NumberInput;
import dev.weir.client.RangePage;
import dev.weir.client.Sibling;
import dev.weir.indexer.index.Box;
import dev.weir.indexer.index.FieldValues;
import dev.weir.indexer.index.Report;
import dev.weir.indexer.index.Selection;
import dev.weir.indexer.index.SpatialIndex;
import dev.weir.server.data.FieldSelection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts entries of the change feed, which {@code FIELDS} has projected. Thread-safe. */
final class ReportParser {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final double[] NO_POSITION = {Double.NaN, Double.NaN};

  private final FieldSelection selection;

  /** Indexes into the values of {@link #selection}, which has each path once. */
  private final int[] geoIndexes;

  private final int[] fieldIndexes;

  ReportParser(IndexDefinition definition) {
    List<String> paths = definition.listPaths();
    selection =
        Objects.requireNonNull(FieldSelection.parseOption(String.join(",", paths).getBytes(UTF_8)));
    geoIndexes = definition.geoPaths().stream().mapToInt(paths::indexOf).toArray();
    fieldIndexes = definition.fieldPaths().stream().mapToInt(paths::indexOf).toArray();
  }

  SpatialIndex.Update parseEntry(RangePage.Entry entry) {
    return new SpatialIndex.Update(entry.key(), parseNewest(entry.result().siblings(), 0));
  }

  /** Returns the first of {@code siblings} that expires after {@code timeMs}. */
  private @Nullable Report parseNewest(List<Sibling> siblings, long timeMs) {
    for (int index = 0; index < siblings.size(); index++) {
      Sibling sibling = siblings.get(index);
      if (sibling.expiresAtMs() > timeMs) {
        return createReport(sibling, parseNewest(siblings, sibling.expiresAtMs()));
      }
    }
    return null;
  }

  private Report createReport(Sibling sibling, @Nullable Report successor) {
    byte[][] values = selection.findValues(sibling.value());
    double[] position =
        geoIndexes.length == 1
            ? parsePositionArray(values[geoIndexes[0]])
            : new double[] {
              parseCoordinate(values[geoIndexes[0]]), parseCoordinate(values[geoIndexes[1]])
            };
    byte[][] fields = new byte[fieldIndexes.length][];
    for (int index = 0; index < fields.length; index++) {
      byte[] value = values[fieldIndexes[index]];
      fields[index] =
          hasEscapes(value) ? Selection.FieldFilter.encodeString(decodeString(value)) : value;
    }
    byte[] writer = sibling.writer();
    return new Report(
        Box.isPosition(position[0], position[1]) ? position[0] : Double.NaN,
        position[1],
        FieldValues.encodeValues(fields),
        sibling.timestampMs(),
        writer == null ? 0 : Hashing.komihash5_0().hashBytesToLong(writer),
        sibling.sequence(),
        sibling.expiresAtMs(),
        successor);
  }

  /** Returns whether {@code json} is a string that has other spellings. */
  private static boolean hasEscapes(byte @Nullable [] json) {
    return json != null && json[0] == '"' && new String(json, ISO_8859_1).indexOf('\\') >= 0;
  }

  private static String decodeString(byte[] json) {
    try (JsonParser parser = FACTORY.createParser(new String(json, UTF_8))) {
      return parser.nextTextValue();
    } catch (IOException e) {
      throw new UncheckedIOException("the scanner has accepted an invalid string", e);
    }
  }

  /** As in GeoJSON, an altitude can follow the longitude and the latitude. */
  private static double[] parsePositionArray(byte @Nullable [] json) {
    if (json == null || json[0] != '[') {
      return NO_POSITION;
    }
    String[] texts = new String(json, 1, json.length - 2, ISO_8859_1).split(",", 3);
    return texts.length < 2
        ? NO_POSITION
        : new double[] {parseNumber(texts[0]), parseNumber(texts[1])};
  }

  private static double parseCoordinate(byte @Nullable [] json) {
    return json == null ? Double.NaN : parseNumber(new String(json, ISO_8859_1));
  }

  /** Some trackers send their numbers as strings. */
  private static double parseNumber(String json) {
    boolean isString = json.length() > 1 && json.startsWith("\"") && json.endsWith("\"");
    String text = isString ? json.substring(1, json.length() - 1) : json;
    return NumberInput.parseAsDouble(text, Double.NaN, /* useFastParser= */ true);
  }
}
