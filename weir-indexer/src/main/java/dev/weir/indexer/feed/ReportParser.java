package dev.weir.indexer.feed;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.NumberInput;
import dev.weir.client.RangePage;
import dev.weir.client.Sibling;
import dev.weir.indexer.index.Box;
import dev.weir.indexer.index.FieldValues;
import dev.weir.indexer.index.Report;
import dev.weir.indexer.index.Selection;
import dev.weir.indexer.index.SpatialIndex;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts entries of the change feed, which {@code FIELDS} has projected. Thread-safe. */
final class ReportParser {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .build();

  private final IndexDefinition definition;

  ReportParser(IndexDefinition definition) {
    this.definition = definition;
  }

  SpatialIndex.Update parseEntry(RangePage.Entry entry) {
    return new SpatialIndex.Update(entry.key(), parseNewest(entry.result().siblings(), 0));
  }

  /** Returns the first of {@code siblings} that expires after {@code timeMs}. */
  private @Nullable Report parseNewest(List<Sibling> siblings, long timeMs) {
    for (Sibling sibling : siblings) {
      if (sibling.expiresAtMs() > timeMs) {
        var value = new Value(sibling.value());
        boolean isValid = value.parseJson() && Box.isPosition(value.position[0], value.position[1]);
        byte[] writer = sibling.writer();
        return new Report(
            isValid ? value.position[0] : Double.NaN,
            value.position[1],
            FieldValues.encodeValues(value.fields),
            sibling.timestampMs(),
            writer == null ? 0 : Hashing.komihash5_0().hashBytesToLong(writer),
            sibling.sequence(),
            sibling.expiresAtMs(),
            parseNewest(siblings, sibling.expiresAtMs()));
      }
    }
    return null;
  }

  private final class Value {
    final double[] position = {Double.NaN, Double.NaN};
    final byte[][] fields = new byte[definition.fieldPaths().size()][];
    private final byte[] json;

    Value(byte[] json) {
      this.json = json;
    }

    /** Returns false if the stored value is not JSON. */
    boolean parseJson() {
      try (JsonParser parser = FACTORY.createParser(json)) {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
          return false;
        }
        parseMembers(parser, /* parentPath= */ null);
        return true;
      } catch (IOException e) {
        return false;
      }
    }

    private void parseMembers(JsonParser parser, @Nullable String parentPath) throws IOException {
      for (String name; (name = parser.nextFieldName()) != null; ) {
        String path = parentPath == null ? name : parentPath + "." + name;
        int geoIndex = definition.geoPaths().indexOf(path);
        int fieldIndex = definition.fieldPaths().indexOf(path);
        JsonToken token = parser.nextToken();
        int startIndex = fieldIndex < 0 ? 0 : (int) parser.currentTokenLocation().getByteOffset();
        if (geoIndex >= 0 && definition.geoPaths().size() == 2) {
          position[geoIndex] = parseCoordinate(parser);
        }
        if (token == JsonToken.START_OBJECT) {
          parseMembers(parser, path);
        } else if (token == JsonToken.START_ARRAY
            && geoIndex >= 0
            && definition.geoPaths().size() == 1) {
          parsePositionArray(parser);
        } else {
          parser.skipChildren();
        }
        if (fieldIndex >= 0) {
          fields[fieldIndex] =
              token == JsonToken.VALUE_STRING
                  ? Selection.FieldFilter.encodeString(parser.getText())
                  : Arrays.copyOfRange(
                      json, startIndex, (int) parser.currentLocation().getByteOffset());
        }
      }
    }

    /** As in GeoJSON, an altitude can follow the longitude and the latitude. */
    private void parsePositionArray(JsonParser parser) throws IOException {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        if (index < position.length) {
          position[index] = parseCoordinate(parser);
        }
        parser.skipChildren();
      }
    }
  }

  /** Some trackers send their numbers as strings. */
  private static double parseCoordinate(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_STRING) {
      // Jackson's own conversion reads the text "null" as 0.
      return NumberInput.parseAsDouble(parser.getText(), Double.NaN);
    }
    return token.isNumeric() ? parser.getDoubleValue() : Double.NaN;
  }
}
