import static java.nio.charset.StandardCharsets.US_ASCII;

/**
 * A new key with a TTL if {@code isHistory}, otherwise an overwrite of the vehicle's latest state.
 * {@code sequence} is unique, and rises for each vehicle. A sampled report is read back.
 */
record Report(int vehicleId, long sequence, boolean isHistory, boolean isSampled, byte[] value) {
  /** Gives every sequence 11 digits, so that keys sort by time. */
  private static final long SEQUENCE_OFFSET = 10_000_000_000L;

  byte[] formatKey() {
    String suffix = isHistory ? Long.toString(SEQUENCE_OFFSET + sequence) : "latest";
    return ("fleet:{" + vehicleId + "}:" + suffix).getBytes(US_ASCII);
  }
}
