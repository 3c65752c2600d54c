package dev.weir.server.data;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.WriteOutcome;
import java.util.List;

/**
 * Runs the single-key operations of a RESP port: on a node's coordinator, or on a proxy's client.
 *
 * <p>Thread ownership: the event loop only.
 */
public interface DataBackend {
  /** Call once per client command, before its writes and reads. Throws during a drain. */
  void admitRequest(long receivedNanos);

  void write(
      WriteRequest request,
      long receivedNanos,
      long deadlineStartNanos,
      ResultCallback<WriteOutcome> callback);

  void read(
      Key key,
      boolean allowsStale,
      long receivedNanos,
      long deadlineStartNanos,
      ResultCallback<ReadResult> callback);

  void readLocal(Key key, ResultCallback<ReadResult> callback);

  void readLocalSequences(List<Key> keys, ResultCallback<long[]> callback);

  /** Returns whether a request would be refused because it has waited too long. */
  boolean isExpired(long deadlineStartNanos, long nowNanos);

  /** Returns whether more reads would only wait or be refused. */
  boolean hasReadBacklog();

  /** Returns how many writes, or reads, can be in flight now without one being refused. */
  int getAdmissionLimit();
}
