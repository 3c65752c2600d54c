package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.weir.client.RangePage;
import dev.weir.client.Sibling;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of scans, exports and the change feed: one JSON object and line per key. */
public final class JsonLines {
  private static final JsonFactory FACTORY = new JsonFactory().setRootValueSeparator(null);

  private JsonLines() {}

  public static byte[] encodeEntries(List<RangePage.Entry> entries) throws IOException {
    return encodeEntries(entries, /* isProjected= */ false);
  }

  /** Returns the JSON of a sibling that was read with {@code FIELDS}. */
  public static String formatFields(Sibling sibling) {
    return sibling.value().length == 0 ? "null" : new String(sibling.value(), UTF_8);
  }

  /** If {@code isProjected}, a sibling has {@code fields} in place of {@code value}. */
  public static byte[] encodeEntries(List<RangePage.Entry> entries, boolean isProjected)
      throws IOException {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      for (RangePage.Entry entry : entries) {
        json.writeStartObject();
        writeBytesField(json, "key", entry.key());
        json.writeArrayFieldStart("siblings");
        for (Sibling sibling : entry.result().siblings()) {
          json.writeStartObject();
          if (isProjected) {
            json.writeFieldName("fields");
            json.writeRawValue(formatFields(sibling));
          } else {
            writeBytesField(json, "value", sibling.value());
          }
          writeBytesField(json, "writer", sibling.writer());
          json.writeStringField(
              "sequence", sibling.writer() == null ? null : Long.toString(sibling.sequence()));
          json.writeNumberField("timestamp_ms", sibling.timestampMs());
          if (sibling.expiresAtMs() != Sibling.NO_EXPIRY_TIME) {
            json.writeNumberField("expires_at_ms", sibling.expiresAtMs());
          }
          json.writeEndObject();
        }
        json.writeEndArray();
        json.writeStringField("context", entry.result().context());
        json.writeEndObject();
        json.writeRaw('\n');
      }
    }
    return output.toByteArray();
  }

  /**
   * Writes valid UTF-8 as text in the field {@code name}, and other bytes in {@code name_base64}.
   */
  private static void writeBytesField(JsonGenerator json, String name, byte @Nullable [] bytes)
      throws IOException {
    if (bytes == null) {
      json.writeNullField(name);
    } else if (ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), UTF_8)) {
      json.writeFieldName(name);
      json.writeUTF8String(bytes, 0, bytes.length);
    } else {
      json.writeBinaryField(name + "_base64", bytes);
    }
  }
}
