import java.util.function.Consumer;

/** A thread-safe connection to one of the compared systems. */
interface Client {
  int TIMEOUT_MS = 2000;
  int TTL_SECONDS = 3600;

  /** Calls {@code onReply} once: with null when two nodes have synced the report, or an error. */
  void writeReport(Report report, Consumer<Throwable> onReply);

  /** Returns the stored value of a sampled history report, or null if it is absent. */
  byte[] readValue(Report report);
}
