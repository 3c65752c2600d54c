package dev.weir.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** Turns what a converter has produced into bytes. */
final class ConnectValues {
  private static final JsonFactory FACTORY = new JsonFactory();

  private ConnectValues() {}

  /** Bytes stay as they are, a string becomes UTF-8, and anything else JSON. */
  static byte[] encodeValue(Object value) {
    if (value instanceof byte[] bytes) {
      return bytes;
    }
    if (value instanceof ByteBuffer buffer) {
      return Utils.toArray(buffer);
    }
    if (value instanceof String text) {
      return text.getBytes(UTF_8);
    }
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      writeJson(json, value);
    } catch (IOException | IllegalStateException e) {
      throw new DataException("cannot encode a " + value.getClass().getName() + " as JSON", e);
    }
    return output.toByteArray();
  }

  private static void writeJson(JsonGenerator json, @Nullable Object value) throws IOException {
    if (value instanceof Struct struct) {
      json.writeStartObject();
      for (Field field : struct.schema().fields()) {
        json.writeFieldName(field.name());
        writeJson(json, struct.get(field));
      }
      json.writeEndObject();
    } else if (value instanceof Map<?, ?> map) {
      json.writeStartObject();
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        json.writeFieldName(String.valueOf(entry.getKey()));
        writeJson(json, entry.getValue());
      }
      json.writeEndObject();
    } else if (value instanceof List<?> list) {
      json.writeStartArray();
      for (Object element : list) {
        writeJson(json, element);
      }
      json.writeEndArray();
    } else if (value instanceof Date date) {
      json.writeNumber(date.toInstant().toEpochMilli());
    } else {
      json.writeObject(value instanceof ByteBuffer buffer ? Utils.toArray(buffer) : value);
    }
  }
}
