package dev.weir.bench.history;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.bench.payload.JsonPayload;
import dev.weir.bench.payload.Payload;
import dev.weir.bench.payload.RandomPayload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadTest {
  private static final int VEHICLE_COUNT = 2000;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final KeySpace jsonSpace = createKeySpace("a", new JsonPayload(1, VEHICLE_COUNT));

  static List<Payload> listPayloads() {
    return List.of(new JsonPayload(1, VEHICLE_COUNT), new RandomPayload(1024));
  }

  @ParameterizedTest
  @MethodSource("listPayloads")
  void decodesOnlyIntactValues(Payload payload) {
    KeySpace space = createKeySpace("a", payload);
    byte[] key = space.getKey(KeyKind.LATEST, 7, 0);
    byte[] value = space.createValue(7, key, 1234);
    assertThat(space.decodeWriteIndex(7, key, value)).isEqualTo(1234);

    for (int bitIndex = 0; bitIndex < value.length * Byte.SIZE; bitIndex++) {
      byte[] damaged = value.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << bitIndex % Byte.SIZE);
      assertThat(space.decodeWriteIndex(7, key, damaged)).as("bit %d", bitIndex).isEqualTo(-1);
    }
    for (int length = 0; length <= value.length + 1; length++) {
      assertThat(space.decodeWriteIndex(7, key, Arrays.copyOf(value, length)))
          .isEqualTo(length == value.length ? 1234 : -1);
    }
  }

  @ParameterizedTest
  @MethodSource("listPayloads")
  void rejectsValueOfAnotherKeyOrRun(Payload payload) {
    KeySpace space = createKeySpace("a", payload);
    byte[] value = space.createValue(7, space.getKey(KeyKind.LATEST, 7, 0), 1234);
    byte[] otherRunKey = createKeySpace("b", payload).getKey(KeyKind.LATEST, 7, 0);
    assertThat(space.decodeWriteIndex(7, otherRunKey, value)).isEqualTo(-1);
    assertThat(space.decodeWriteIndex(7, space.getKey(KeyKind.SHARED, 7, 0), value)).isEqualTo(-1);
    assertThat(space.decodeWriteIndex(8, space.getKey(KeyKind.LATEST, 8, 0), value)).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "999999999999", "99999999999999999999999"})
  void rejectsJsonWithForgedSequence(String sequence) {
    KeySpace space = createKeySpace("a", new JsonPayload(1, 1));
    byte[] value = ("{\"seq\":" + sequence + ",\"reportId\":\"forged\"}").getBytes(US_ASCII);
    assertThat(space.decodeWriteIndex(0, space.getKey(KeyKind.LATEST, 0, 0), value)).isEqualTo(-1);
  }

  @Test
  void reportsAreWellFormedJsonOfAboutOneKilobyte() throws IOException {
    for (int vehicleIndex = 0; vehicleIndex < VEHICLE_COUNT; vehicleIndex++) {
      long writeIndex = (long) vehicleIndex * vehicleIndex * vehicleIndex;
      byte[] value = createReport(vehicleIndex, writeIndex);
      assertThat(value.length).isBetween(960, 1050);
      JsonNode report = MAPPER.readTree(value);
      assertThat(report.get("seq").asLong()).isEqualTo(writeIndex);
      assertThat(report.get("deviceId").asInt()).isEqualTo(vehicleIndex);
      UUID reportId = UUID.fromString(report.get("reportId").asText());
      assertThat(List.of(reportId.version(), reportId.variant())).containsExactly(4, 2);
      assertThat(Base64.getDecoder().decode(report.get("signature").asText())).hasSize(32);
      assertThat(report.at("/position/longitude").asDouble()).isBetween(-4.1, 24.1);
      assertThat(report.at("/position/fixTime").asLong())
          .isCloseTo(parseTime(report).toEpochMilli(), within(1000L));
    }
  }

  @Test
  void consecutiveReportsDescribeOneVehicleTenSecondsApart() throws IOException {
    JsonNode previous = MAPPER.readTree(createReport(7, 0));
    for (long writeIndex = VEHICLE_COUNT; writeIndex < 500_000; writeIndex += VEHICLE_COUNT) {
      JsonNode report = MAPPER.readTree(createReport(7, writeIndex));
      assertThat(Duration.between(parseTime(previous), parseTime(report))).hasSeconds(10);
      assertThat(report.get("vin")).isEqualTo(previous.get("vin"));
      assertThat(report.get("reportId")).isNotEqualTo(previous.get("reportId"));
      assertThat(report.at("/position/latitude").asDouble())
          .isCloseTo(previous.at("/position/latitude").asDouble(), within(0.002));
      assertThat(report.at("/engine/odometer").asLong())
          .isGreaterThan(previous.at("/engine/odometer").asLong());
      previous = report;
    }
  }

  /** The expected sizes are those of the vehicle simulation in journal/json-payload.md. */
  @Test
  void compressedSizeDependsOnReportsPerVehicle() throws IOException {
    assertThat(measureCompressedReportSize(30)).isCloseTo(165, withinPercentage(10));
    assertThat(measureCompressedReportSize(1)).isCloseTo(255, withinPercentage(10));
  }

  private int measureCompressedReportSize(int reportsPerVehicle) throws IOException {
    int reportCount = 900;
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (DeflaterOutputStream deflater = new DeflaterOutputStream(compressed)) {
      for (int index = 0; index < reportCount; index++) {
        int vehicleIndex = index / reportsPerVehicle;
        long writeIndex = (long) (index % reportsPerVehicle) * VEHICLE_COUNT + vehicleIndex;
        deflater.write(createReport(vehicleIndex, writeIndex));
      }
    }
    return compressed.size() / reportCount;
  }

  private byte[] createReport(int vehicleIndex, long writeIndex) {
    byte[] key = jsonSpace.getKey(KeyKind.HISTORY, vehicleIndex, writeIndex);
    return jsonSpace.createValue(vehicleIndex, key, writeIndex);
  }

  private static Instant parseTime(JsonNode report) {
    return Instant.parse(report.get("deviceTime").asText());
  }

  private static KeySpace createKeySpace(String runId, Payload payload) {
    return new KeySpace(runId, IntStream.range(0, VEHICLE_COUNT).toArray(), payload);
  }
}
