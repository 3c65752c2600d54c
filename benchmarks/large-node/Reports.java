import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.bench.payload.JsonPayload;
import it.unimi.dsi.fastutil.HashCommon;

/** The history of vehicles that report in turn, as a function of the write index. */
record Reports(int vehicleCount) {
  /** Gives every index 11 digits, so that keys sort by time. */
  private static final long INDEX_OFFSET = 10_000_000_000L;

  int getVehicleId(long writeIndex) {
    return (int) (writeIndex % vehicleCount);
  }

  String formatTag(long writeIndex) {
    return "{vehicle:" + getVehicleId(writeIndex) + "}";
  }

  byte[] formatKey(long writeIndex) {
    return (formatTag(writeIndex) + ":" + (INDEX_OFFSET + writeIndex)).getBytes(US_ASCII);
  }

  byte[] createValue(long writeIndex) {
    return new JsonPayload(1, vehicleCount)
        .createValue(getVehicleId(writeIndex), HashCommon.murmurHash3(writeIndex), writeIndex);
  }
}
