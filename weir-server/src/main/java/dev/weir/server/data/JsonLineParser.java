package dev.weir.server.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of a line that is one JSON object. Bytes are text in the field {@code NAME}, or
 * base64 in {@code NAME_base64}. Failures are {@link RequestException}s.
 */
public final class JsonLineParser {
  private static final String BASE64_SUFFIX = "_base64";
  private static final int MAX_MESSAGE_LENGTH = 200;

  /** Without the first feature, Jackson takes a line with a zero byte for UTF-16. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .build();

  /** Builds a result from the fields of the object that the parser has entered. */
  public interface ObjectReader<T> {
    T readObject(JsonLineParser fields) throws IOException;
  }

  private final LineBuffer.Line line;
  private final JsonParser json;
  private String fieldName = "";

  private JsonLineParser(LineBuffer.Line line, JsonParser json) {
    this.line = line;
    this.json = json;
  }

  public static <T> T parseLine(LineBuffer.Line line, ObjectReader<T> reader) {
    if (line.refusal() != null) {
      throw line.refusal();
    }
    try (JsonParser json = FACTORY.createParser(line.bytes(), line.start(), line.length())) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new RequestException("the line must be a JSON object");
      }
      T result = reader.readObject(new JsonLineParser(line, json));
      if (json.nextToken() != null) {
        throw new RequestException("the line has more than one JSON value");
      }
      return result;
    } catch (JsonProcessingException e) {
      String message = e.getOriginalMessage();
      throw new RequestException(
          "malformed JSON: "
              + message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Moves to the next field, and returns its name without a base64 suffix. Null ends the object.
   */
  public @Nullable String readFieldName() throws IOException {
    String name = json.nextFieldName();
    if (name == null) {
      return null;
    }
    fieldName = name;
    json.nextToken();
    return isBase64() ? name.substring(0, name.length() - BASE64_SUFFIX.length()) : name;
  }

  /** Returns the bytes of a string, the text of a number or a boolean, or null for JSON's null. */
  public byte @Nullable [] readBytes() throws IOException {
    if (json.currentToken() == JsonToken.VALUE_NULL) {
      return null;
    }
    if (json.currentToken().isStructStart()) {
      throw createFieldError("must not be an object or an array");
    }
    String text = json.getText();
    if (!isBase64()) {
      return encodeText(text);
    }
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw createFieldError("is not base64");
    }
  }

  /** As {@link #readBytes}, but an object or an array yields its own bytes in the line. */
  public byte @Nullable [] readValue() throws IOException {
    if (!json.currentToken().isStructStart() || isBase64()) {
      return readBytes();
    }
    int start = line.start() + (int) json.currentTokenLocation().getByteOffset();
    json.skipChildren();
    int end = line.start() + (int) json.currentLocation().getByteOffset();
    return Arrays.copyOfRange(line.bytes(), start, end);
  }

  /** Enters the next object of the current field's array, and returns false at its end. */
  public boolean tryEnterElement() throws IOException {
    JsonToken previous = json.currentToken();
    if (previous == JsonToken.START_ARRAY || previous == JsonToken.END_OBJECT) {
      JsonToken token = json.nextToken();
      if (token == JsonToken.START_OBJECT || token == JsonToken.END_ARRAY) {
        return token == JsonToken.START_OBJECT;
      }
    }
    throw new RequestException("expected an array of objects");
  }

  public RequestException createFieldError(String problem) {
    return new RequestException(
        "field " + Arguments.quoteArgument(fieldName.getBytes(UTF_8)) + " " + problem);
  }

  private boolean isBase64() {
    return fieldName.endsWith(BASE64_SUFFIX);
  }

  /** The encoder replaces an unpaired surrogate with '?', which would make distinct keys equal. */
  private byte[] encodeText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (!new String(bytes, UTF_8).equals(text)) {
      throw createFieldError("has an unpaired surrogate");
    }
    return bytes;
  }
}
