package dev.weir.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** Finds some scalar fields of a JSON object in one pass, which ends at the last of them. */
final class JsonFields {
  private static final JsonFactory FACTORY = new JsonFactory();

  private static final class Field {
    final Map<String, Field> children = new HashMap<>();

    /** Null unless the field itself is selected. */
    @Nullable String path;
  }

  private final Field root = new Field();
  private final int pathCount;

  /** The names in a path are separated by dots. */
  JsonFields(Set<String> paths) {
    pathCount = paths.size();
    for (String path : paths) {
      Field field = root;
      for (String name : path.split("\\.", -1)) {
        field = field.children.computeIfAbsent(name, unused -> new Field());
      }
      field.path = path;
    }
  }

  /** Returns the text of each selected field that {@code json} has, by path. */
  Map<String, byte[]> readFields(byte[] json) {
    var values = new HashMap<String, byte[]>();
    try (JsonParser parser = FACTORY.createParser(json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new DataException("the record's value is not a JSON object");
      }
      readObject(parser, root, values);
    } catch (IOException e) {
      throw new DataException("the record's value is not JSON: " + e.getMessage(), e);
    }
    return values;
  }

  private void readObject(JsonParser parser, Field parent, Map<String, byte[]> values)
      throws IOException {
    for (String name; values.size() < pathCount && (name = parser.nextFieldName()) != null; ) {
      Field field = parent.children.get(name);
      JsonToken token = parser.nextToken();
      if (field != null && token == JsonToken.START_OBJECT) {
        readObject(parser, field, values);
      } else if (field != null
          && field.path != null
          && token.isScalarValue()
          && token != JsonToken.VALUE_NULL) {
        values.put(field.path, parser.getText().getBytes(UTF_8));
      } else {
        parser.skipChildren();
      }
    }
  }
}
