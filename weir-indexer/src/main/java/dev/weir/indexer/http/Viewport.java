package dev.weir.indexer.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import dev.weir.indexer.feed.IndexDefinition;
import dev.weir.indexer.feed.LiveIndex;
import dev.weir.indexer.index.FieldValues;
import dev.weir.indexer.index.Match;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpReply;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * The result of a box query at one moment.
 *
 * @param isTruncated whether more keys than the limit match
 * @param lagMs the index's lag before the query
 */
record Viewport(
    IndexDefinition definition, List<Match> matches, boolean isTruncated, long lagMs, long timeMs) {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER).build();
  private static final int ESTIMATED_ENTRY_BYTES = 160;

  /** Writes the members of a reply, other than those of its status. */
  interface MemberWriter {
    void writeMembers(JsonGenerator json) throws IOException;
  }

  static Viewport runQuery(LiveIndex live, BoxQuery query, HttpCall call, int maxKeyCount) {
    long lagMs = live.feedStatus().get().lagMs();
    long timeMs = System.currentTimeMillis();
    List<Match> matches =
        live.index().findMatches(query.toSelection(call, timeMs), maxKeyCount + 1);
    boolean isTruncated = matches.size() > maxKeyCount;
    return new Viewport(
        live.definition(),
        isTruncated ? matches.subList(0, maxKeyCount) : matches,
        isTruncated,
        lagMs,
        timeMs);
  }

  HttpReply toReply() {
    return toReply(matches.size(), json -> writeEntries(json, "entries", matches));
  }

  HttpReply toReply(int entryCount, MemberWriter members) {
    var output = new ByteArrayOutputStream(ESTIMATED_ENTRY_BYTES * (entryCount + 1));
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      json.writeStartObject();
      json.writeNumberField("lag_ms", lagMs);
      json.writeBooleanField("truncated", isTruncated);
      members.writeMembers(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] body = output.toByteArray();
    return new HttpReply(200, "application/json", () -> body, body.length);
  }

  void writeEntries(JsonGenerator json, String name, List<Match> entries) throws IOException {
    json.writeArrayFieldStart(name);
    for (Match match : entries) {
      json.writeStartObject();
      writeKey(json, match.key());
      json.writeNumberField("lon", match.longitude());
      json.writeNumberField("lat", match.latitude());
      json.writeNumberField("age_ms", Math.max(0, timeMs - match.timestampMs()));
      json.writeObjectFieldStart("fields");
      for (int index = 0; index < definition.fieldPaths().size(); index++) {
        String value = FieldValues.findValue(match.fields(), index);
        if (value != null) {
          json.writeFieldName(definition.fieldPaths().get(index));
          json.writeRawValue(value);
        }
      }
      json.writeEndObject();
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  static void writeKey(JsonGenerator json, byte[] key) throws IOException {
    if (ByteBufUtil.isText(Unpooled.wrappedBuffer(key), UTF_8)) {
      json.writeFieldName("key");
      json.writeUTF8String(key, 0, key.length);
    } else {
      json.writeBinaryField("key_base64", key);
    }
  }
}
