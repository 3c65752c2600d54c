package dev.weir.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.client.WriteOptions;
import dev.weir.protocol.WritePriority;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordMapperTest {
  private static final String JSON =
      """
      {"list":[{"id":0}],"gps":{"id":1,"at":"1970-01-01T01:00:02+01:00"},"id":"ü","none":null,"empty":"","half":0.5}""";

  private final Map<String, String> settings =
      new HashMap<>(Map.of(SinkConfig.SEEDS, "localhost", SinkConfig.KEY, "{${key}}:${sequence}"));

  @ParameterizedTest
  @CsvSource({
    "v:{${key}}:${timestamp}, v:{17}:1000",
    "${topic}/${partition}/${offset|4}, reports/3/0042",
    "${header.boot|1}$, 77$",
    "${value.id}${value.gps.id}, ü1"
  })
  void rendersTheKey(String template, String expectedKey) {
    settings.put(SinkConfig.KEY, template);

    assertThat(mapValue(JSON).key()).asString(UTF_8).isEqualTo(expectedKey);
  }

  @Test
  void buildsTheOptionsOfAReport() {
    settings.putAll(
        Map.of(
            SinkConfig.LATEST_KEY,
            "{${key}}:status",
            SinkConfig.SEQUENCE,
            "${value.gps.at}",
            SinkConfig.EPOCH,
            "${header.boot}",
            SinkConfig.PRIORITY,
            "low",
            SinkConfig.TTL_SECONDS,
            "60"));

    RecordMapper.Write write = mapValue(JSON.getBytes(UTF_8));

    assertThat(write.key()).asString(UTF_8).isEqualTo("{17}:2000");
    assertThat(write.value()).asString(UTF_8).isEqualTo(JSON);
    assertThat(write.options())
        .usingRecursiveComparison()
        .isEqualTo(
            WriteOptions.ofWriter("17", 2_000)
                .withEpoch(77)
                .withPriority(WritePriority.LOW)
                .withTtl(Duration.ofMinutes(1))
                .withLatestKey("{17}:status".getBytes(UTF_8)));
  }

  @Test
  void storesAStructuredValueAsJson() {
    Schema schema =
        SchemaBuilder.struct()
            .field("at", Timestamp.SCHEMA)
            .field("raw", Schema.BYTES_SCHEMA)
            .field("note", Schema.OPTIONAL_STRING_SCHEMA)
            .build();
    Struct struct =
        new Struct(schema)
            .put("at", Date.from(Instant.ofEpochMilli(5)))
            .put("raw", ByteBuffer.wrap(new byte[1]));

    assertThat(mapValue(Map.of("a", List.of(struct, 1.5, true))).value())
        .asString(UTF_8)
        .isEqualTo("{\"a\":[{\"at\":5,\"raw\":\"AA==\",\"note\":null},1.5,true]}");
  }

  @Test
  void recordWithoutAValueDeletesUnlessItHasALatestKey() {
    settings.put(SinkConfig.TTL_SECONDS, "60");
    assertThat(mapValue(null).value()).isNull();
    assertThat(mapValue(null).options())
        .usingRecursiveComparison()
        .isEqualTo(WriteOptions.ofWriter("17", 1_000));

    settings.put(SinkConfig.LATEST_KEY, "{${key}}");
    assertThatThrownBy(() -> mapValue(null)).isInstanceOf(DataException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "${value.absent}, nothing for ${value.absent}",
    "${value.none}, nothing for",
    "${value.empty}, nothing for",
    "${value.gps}, nothing for",
    "${header.absent}, nothing for",
    "${value.half}, but yields '0.5'",
    "-${key}, but yields '-17'"
  })
  void refusesARecordWithoutASequence(String template, String expectedMessage) {
    settings.put(SinkConfig.SEQUENCE, template);

    assertThatThrownBy(() -> mapValue(JSON))
        .isInstanceOf(DataException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "weir.key, ${keys}, unknown placeholder",
    "weir.seeds, a:b, HOST[:PORT]",
    "weir.sequence, ${sequence}, must not contain",
    "weir.latest.key, status:${key}, same hash tag",
    "weir.latest.key, {${value.id}}, same hash tag"
  })
  void validationNamesABadSetting(String name, String value, String expectedMessage) {
    settings.put(name, value);

    assertThat(new WeirSinkConnector().validate(settings).configValues())
        .flatMap(ConfigValue::errorMessages)
        .singleElement()
        .asString()
        .contains(name, expectedMessage);
  }

  private RecordMapper.Write mapValue(Object value) {
    var record =
        new SinkRecord(
            "reports", 3, null, "17", null, value, 42, 1_000L, TimestampType.CREATE_TIME);
    record.headers().addByte("boot", (byte) 77);
    return new RecordMapper(new SinkConfig(settings)).mapRecord(record);
  }
}
