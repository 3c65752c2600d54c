package dev.weir.bench;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Maps fields to snake-case JSON, and histograms to HdrHistogram's compressed form in base64. */
final class Json {
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .visibility(PropertyAccessor.GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .addModule(
              new SimpleModule()
                  .addSerializer(Histogram.class, new HistogramSerializer())
                  .addDeserializer(Histogram.class, new HistogramDeserializer()))
          .build();

  private Json() {}

  static String formatValue(Object value) {
    try {
      return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class HistogramSerializer extends JsonSerializer<Histogram> {
    @Override
    public void serialize(Histogram histogram, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
      int length = histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes));
      output.writeBinary(bytes, 0, length);
    }
  }

  private static final class HistogramDeserializer extends JsonDeserializer<Histogram> {
    @Override
    public Histogram deserialize(JsonParser input, DeserializationContext context)
        throws IOException {
      try {
        return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(input.getBinaryValue()), 0);
      } catch (DataFormatException e) {
        throw new IOException("damaged histogram at " + input.currentLocation(), e);
      }
    }
  }
}
