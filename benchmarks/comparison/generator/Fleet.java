import dev.weir.bench.payload.Payload;
import it.unimi.dsi.fastutil.HashCommon;

/** Vehicles that report in turn. Each belongs to one sender thread, which orders its reports. */
final class Fleet {
  static final int SENDER_COUNT = 6;

  private final Payload payload;
  private final int vehicleCount;
  private final long[] reportCountsBySender = new long[SENDER_COUNT];

  Fleet(Payload payload, int vehicleCount) {
    this.payload = payload;
    this.vehicleCount = vehicleCount - vehicleCount % SENDER_COUNT;
  }

  Report createReport(int senderIndex, boolean isHistory, boolean isSampled) {
    long sequence = reportCountsBySender[senderIndex]++ * SENDER_COUNT + senderIndex;
    int vehicleId = (int) (sequence % vehicleCount);
    byte[] value = payload.createValue(vehicleId, HashCommon.murmurHash3(sequence), sequence);
    return new Report(vehicleId, sequence, isHistory, isSampled, value);
  }
}
