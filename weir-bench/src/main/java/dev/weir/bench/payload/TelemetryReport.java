package dev.weir.bench.payload;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.SplittableRandom;

/**
 * One JSON report of a delivery vehicle, of about 1,000 bytes. Identifiers are constant for the
 * vehicle, position and speed drift with time, counters rise, and sensors are noisy. The report's
 * UUID and its 256-bit signature are random. journal/json-payload.md has its compression ratios.
 *
 * <p>No field depends on an earlier report, so any report can be computed again by itself. Numbers
 * are integers in units of their last decimal place. An instance formats one report.
 */
final class TelemetryReport {
  static final String PREFIX = "{\"seq\":";

  private static final int MAX_SIZE = 1152;
  private static final long START_EPOCH_MS = 1_799_380_000_000L;
  private static final String[] VIN_PREFIXES = {"WDB9066", "1FTBW3X", "ZFA2500", "VF1MA00"};
  private static final String VIN_ALPHABET = "ABCDEFGHJKLMNPRSTUVWXY0123456789";
  private static final String BASE64_ALPHABET =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  private static final String[] TIRE_FIELDS = {
    ",\"tpmsFl\":", ",\"tpmsFr\":", ",\"tpmsRl\":", ",\"tpmsRr\":"
  };

  private final AsciiBuilder json = new AsciiBuilder(MAX_SIZE);

  /** The same sequence in each report of a vehicle, so every report must draw the same values. */
  private final SplittableRandom vehicleRandom;

  private final SplittableRandom reportRandom;
  private final long elapsedMs;
  private final boolean isMoving;

  /** In units of 0.1 km/h. */
  private final long speed;

  TelemetryReport(long vehicleSeed, long reportSeed, long elapsedMs) {
    vehicleRandom = new SplittableRandom(vehicleSeed);
    reportRandom = new SplittableRandom(reportSeed);
    this.elapsedMs = elapsedMs;
    long intendedSpeed = drawDrift(150, 600, 120_000);
    isMoving = intendedSpeed > 0;
    speed = isMoving ? Math.max(30, addNoise(intendedSpeed + 150, 200)) : 0;
  }

  byte[] format(int vehicleId, long sequence) {
    json.appendNumber(PREFIX, sequence, 0);
    appendUuid(",\"reportId\":\"", reportRandom);
    appendIdentity(vehicleId);
    long epochMs = START_EPOCH_MS + drawConstant(0, 10_000) + elapsedMs;
    appendTime(epochMs);
    appendPosition(epochMs);
    appendEngine();
    appendSensors();
    appendNetwork();
    appendSignature();
    return json.appendText("}").toByteArray();
  }

  private void appendIdentity(int vehicleId) {
    json.appendNumber(",\"deviceId\":", vehicleId, 0)
        .appendDigits(",\"imei\":\"35", vehicleRandom.nextLong() >>> 1, 13)
        .appendText("\",\"vin\":\"")
        .appendText(VIN_PREFIXES[(int) drawConstant(0, VIN_PREFIXES.length)])
        .appendSymbols(VIN_ALPHABET, vehicleRandom.nextLong(), 10)
        .appendDigits("\",\"protocol\":\"teltonika\",\"firmware\":\"03.2", drawConstant(0, 6), 1)
        .appendHex(".07\",\"driverUniqueId\":\"", vehicleRandom.nextLong(), 12);
    appendUuid("\",\"tripId\":\"", vehicleRandom);
  }

  private void appendTime(long epochMs) {
    LocalDateTime time = LocalDateTime.ofEpochSecond(epochMs / 1000, 0, ZoneOffset.UTC);
    json.appendDigits(",\"deviceTime\":\"", time.getYear(), 4)
        .appendDigits("-", time.getMonthValue(), 2)
        .appendDigits("-", time.getDayOfMonth(), 2)
        .appendDigits("T", time.getHour(), 2)
        .appendDigits(":", time.getMinute(), 2)
        .appendDigits(":", time.getSecond(), 2)
        .appendDigits(".", epochMs, 3)
        .appendText("Z\"");
  }

  private void appendPosition(long epochMs) {
    long latitude = drawDrift(drawConstant(42_000_000, 58_000_000), 50_000, 600_000);
    long longitude = drawDrift(drawConstant(-4_000_000, 24_000_000), 80_000, 600_000);
    long altitude = drawDrift(drawConstant(500, 7_000), 200, 600_000);
    long course = addNoise(drawDrift(0, 3_600, 300_000), isMoving ? 600 : 0);
    json.appendNumber(",\"position\":{\"fixTime\":", addNoise(epochMs - 500, 500), 0)
        .appendNumber(",\"latitude\":", addNoise(latitude, 50), 6)
        .appendNumber(",\"longitude\":", addNoise(longitude, 50), 6)
        .appendNumber(",\"altitude\":", addNoise(altitude, 50), 1)
        .appendNumber(",\"speed\":", speed, 1)
        .appendNumber(",\"course\":", Math.floorMod(course, 3_600), 1)
        .appendNumber(",\"hdop\":", addNoise(125, 65), 2)
        .appendNumber(",\"sat\":", addNoise(12, 4), 0);
  }

  private void appendEngine() {
    long odometerMeters = drawConstant(1_000_000, 300_000_000) + elapsedMs / 127;
    long fuelLevel = drawDrift(600, 350, 14_400_000);
    json.appendText("},\"engine\":{\"ignition\":true,\"motion\":")
        .appendText(Boolean.toString(isMoving))
        .appendNumber(",\"rpm\":", addNoise(800 + speed * 22 / 10, isMoving ? 440 : 37), 0)
        .appendNumber(",\"engineLoad\":", Math.abs(addNoise(15 + speed / 20, 20)), 0)
        .appendNumber(",\"throttle\":", isMoving ? addNoise(300, 300) : 0, 1)
        .appendNumber(",\"coolantTemp\":", addNoise(890, 37), 1)
        .appendNumber(",\"oilPressureKPa\":", addNoise(220 + speed / 5, 30), 0)
        .appendNumber(",\"fuelLevel\":", addNoise(fuelLevel, 10), 1)
        .appendNumber(",\"fuelUsed\":", odometerMeters / 90, 2)
        .appendNumber(",\"odometer\":", odometerMeters, 0)
        .appendNumber(",\"hours\":", drawConstant(100_000, 9_000_000) + elapsedMs / 3_600, 3);
  }

  private void appendSensors() {
    long ambientTemperature = drawDrift(drawConstant(-50, 280), 20, 3_600_000);
    json.appendText(",\"dtcs\":[]},\"sensors\":{\"seatbelt\":")
        .appendText(Boolean.toString(isMoving))
        .appendText(",\"cargoDoor\":")
        .appendText(!isMoving && reportRandom.nextBoolean() ? "\"open\"" : "\"closed\"")
        .appendNumber(",\"power\":", addNoise(14_100, 300), 3)
        .appendNumber(",\"battery\":", addNoise(4_050, 25), 3)
        .appendNumber(",\"axisX\":", addNoise(0, isMoving ? 300 : 20), 0)
        .appendNumber(",\"axisY\":", addNoise(0, isMoving ? 300 : 20), 0)
        .appendNumber(",\"axisZ\":", addNoise(1_000, isMoving ? 150 : 20), 0)
        .appendNumber(",\"ambientTemp\":", addNoise(ambientTemperature, 5), 1)
        .appendNumber(",\"cargoTemp\":", addNoise(ambientTemperature / 4 + 30, 5), 1);
    long tirePressure = drawConstant(380, 460);
    for (String field : TIRE_FIELDS) {
      json.appendNumber(field, addNoise(tirePressure, 5), 0);
    }
    long stopCount = (drawConstant(0, 24_000_000) + elapsedMs) / 300_000;
    json.appendNumber(",\"stopsCompleted\":", stopCount, 0);
  }

  private void appendNetwork() {
    long handoverCount = (drawConstant(0, 100_000) + elapsedMs) / 100_000;
    long cellOffset = HashCommon.murmurHash3(vehicleRandom.nextLong() + handoverCount) & 0x3FFF;
    json.appendText("},\"network\":{\"radioType\":\"lte\",\"mcc\":262")
        .appendNumber(",\"cellId\":", drawConstant(0, 1 << 28) ^ cellOffset, 0)
        .appendNumber(",\"rssi\":", addNoise(-78, 20), 0)
        .appendText("}");
  }

  /** 42 symbols of 6 bits, and a last one of 4 bits. */
  private void appendSignature() {
    json.appendText(",\"signature\":\"");
    for (int index = 0; index < 4; index++) {
      json.appendSymbols(BASE64_ALPHABET, reportRandom.nextLong(), 10);
    }
    json.appendSymbols(BASE64_ALPHABET, reportRandom.nextLong() & ~(3L << 12), 3).appendText("=\"");
  }

  private void appendUuid(String prefix, SplittableRandom random) {
    long highBits = random.nextLong();
    long lowBits = random.nextLong();
    json.appendHex(prefix, highBits, 8)
        .appendHex("-", highBits >>> 32, 4)
        .appendHex("-4", highBits >>> 48, 3)
        .appendHex("-", (lowBits & ~0xCL) | 0x8, 4)
        .appendHex("-", lowBits >>> 16, 12)
        .appendText("\"");
  }

  /** A constant of the vehicle, from {@code minimum} inclusive to {@code limit} exclusive. */
  private long drawConstant(long minimum, long limit) {
    return minimum + (((vehicleRandom.nextLong() >>> 32) * (limit - minimum)) >>> 32);
  }

  /** Moves linearly to a new random point within {@code amplitude} of the mean in each period. */
  private long drawDrift(long mean, int amplitude, int periodMs) {
    long seed = vehicleRandom.nextLong();
    long timeMs = elapsedMs + drawConstant(0, periodMs);
    long start = (short) HashCommon.murmurHash3(seed + timeMs / periodMs);
    long end = (short) HashCommon.murmurHash3(seed + timeMs / periodMs + 1);
    long position = start + (end - start) * (timeMs % periodMs) / periodMs;
    return mean + ((position * amplitude) >> 15);
  }

  /** Triangular noise within {@code amplitude}, which is 2.45 standard deviations. */
  private long addNoise(long mean, int amplitude) {
    long bits = reportRandom.nextLong();
    return mean + ((((int) bits + (bits >> 32)) * amplitude) >> 32);
  }
}
