package dev.weir.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.WriteOptions;
import dev.weir.protocol.LatestKeyRule;
import dev.weir.protocol.WritePriority;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Turns a record into a write. The result depends on the record alone, so a replay is a retry. */
final class RecordMapper {
  private static final int MAX_QUOTED_LENGTH = 64;

  /** {@code value} is null for a delete. */
  record Write(byte[] key, byte @Nullable [] value, WriteOptions options) {}

  private final Template key;
  private final @Nullable Template latestKey;
  private final Template writer;
  private final Template sequence;
  private final Template epoch;
  private final Duration ttl;
  private final WritePriority priority;

  /** Null if no template uses a field, so that values need not be JSON. */
  private final @Nullable JsonFields jsonFields;

  RecordMapper(SinkConfig config) {
    key = Template.parse(config.getString(SinkConfig.KEY));
    String latestText = config.getString(SinkConfig.LATEST_KEY);
    latestKey = latestText == null ? null : Template.parse(latestText);
    writer = Template.parse(config.getString(SinkConfig.WRITER));
    sequence = Template.parse(config.getString(SinkConfig.SEQUENCE));
    epoch = Template.parse(config.getString(SinkConfig.EPOCH));
    ttl = Duration.ofSeconds(config.getLong(SinkConfig.TTL_SECONDS));
    priority =
        WritePriority.valueOf(config.getString(SinkConfig.PRIORITY).toUpperCase(Locale.ROOT));
    if (sequence.placeholders().stream().anyMatch(it -> it.source() == Template.Source.SEQUENCE)) {
      throw new ConfigException(SinkConfig.SEQUENCE + " must not contain ${sequence}");
    }
    if (latestKey != null) {
      checkLatestKey(key, latestKey);
    }
    Set<String> paths =
        Stream.of(key, latestKey, writer, sequence, epoch)
            .filter(Objects::nonNull)
            .flatMap(template -> template.placeholders().stream())
            .filter(it -> it.source() == Template.Source.VALUE)
            .map(Template.Placeholder::name)
            .collect(Collectors.toSet());
    jsonFields = paths.isEmpty() ? null : new JsonFields(paths);
  }

  /** A mistake here would send every record to the dead letter queue. */
  private static void checkLatestKey(Template key, Template latestKey) {
    Function<Template.Placeholder, byte[]> resolver =
        it -> (it.source() + "." + it.name()).getBytes(UTF_8);
    String violation =
        LatestKeyRule.findViolation(key.render(resolver), latestKey.render(resolver));
    if (violation != null) {
      throw new ConfigException(
          SinkConfig.KEY + " and " + SinkConfig.LATEST_KEY + ": " + violation);
    }
  }

  /** Throws {@link DataException} if {@code record} lacks what a template needs. */
  Write mapRecord(SinkRecord record) {
    byte[] value = record.value() == null ? null : ConnectValues.encodeValue(record.value());
    if (value == null && latestKey != null) {
      throw new DataException("the record has no value, which " + SinkConfig.LATEST_KEY + " needs");
    }
    var resolver =
        new Resolver(
            record, jsonFields == null || value == null ? Map.of() : jsonFields.readFields(value));
    resolver.sequence = parseNumber(SinkConfig.SEQUENCE, sequence.render(resolver));
    WriteOptions options =
        WriteOptions.ofWriter(writer.render(resolver), resolver.sequence)
            .withEpoch(parseNumber(SinkConfig.EPOCH, epoch.render(resolver)))
            .withPriority(priority);
    if (value != null && !ttl.isZero()) {
      options = options.withTtl(ttl);
    }
    if (latestKey != null) {
      options = options.withLatestKey(latestKey.render(resolver));
    }
    return new Write(key.render(resolver), value, options);
  }

  /** A time in ISO 8601 yields its milliseconds since 1970. */
  private static long parseNumber(String setting, byte[] bytes) {
    String text = new String(bytes, UTF_8);
    try {
      long number =
          text.indexOf(':') < 0
              ? Long.parseLong(text)
              : OffsetDateTime.parse(text).toInstant().toEpochMilli();
      if (number < 0) {
        throw createNumberError(setting, text);
      }
      return number;
    } catch (NumberFormatException | DateTimeParseException | ArithmeticException e) {
      throw createNumberError(setting, text);
    }
  }

  private static DataException createNumberError(String setting, String text) {
    return new DataException(
        "%s must yield an integer from 0 to 2^63-1, or a time in ISO 8601 with an offset, but yields '%s'"
            .formatted(setting, text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH))));
  }

  private static final class Resolver implements Function<Template.Placeholder, byte[]> {
    private final SinkRecord record;
    private final Map<String, byte[]> fields;
    private long sequence;

    Resolver(SinkRecord record, Map<String, byte[]> fields) {
      this.record = record;
      this.fields = fields;
    }

    /** An empty id would make different devices one writer, which replace each other's values. */
    @Override
    public byte[] apply(Template.Placeholder placeholder) {
      Object value = findValue(placeholder);
      byte[] bytes =
          value == null
              ? new byte[0]
              : ConnectValues.encodeValue(value instanceof Long ? value.toString() : value);
      if (bytes.length == 0) {
        throw new DataException("the record has nothing for " + placeholder.text());
      }
      return bytes;
    }

    private @Nullable Object findValue(Template.Placeholder placeholder) {
      return switch (placeholder.source()) {
        case KEY -> record.key();
        case TOPIC -> record.topic();
        case PARTITION -> record.originalKafkaPartition().longValue();
        case OFFSET -> record.originalKafkaOffset();
        case TIMESTAMP -> record.timestamp();
        case SEQUENCE -> sequence;
        case VALUE -> fields.get(placeholder.name());
        case HEADER -> {
          Header header = record.headers().lastWithName(placeholder.name());
          yield header == null ? null : header.value();
        }
      };
    }
  }
}
