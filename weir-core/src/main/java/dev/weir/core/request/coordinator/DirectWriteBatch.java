package dev.weir.core.request.coordinator;

import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.Recipients;
import dev.weir.protocol.direct.ReplicaAck;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The direct writes that a client has sent to one node together, and then their results. The
 * records are independent, but those of one key take effect in the order of their indexes.
 *
 * <p>Thread ownership: the event loop.
 */
public final class DirectWriteBatch {
  /** One write, and its result. */
  static final class Entry {
    static final int NOT_STORED = -1;

    final WriteRequest request;
    final DirectTime time;
    final Recipients recipients;
    KeyState delta = KeyState.EMPTY;

    /** The index in the batch of the store. */
    int storedIndex = NOT_STORED;

    long ack = ReplicaAck.NONE;
    @Nullable ErrorCode errorCode;
    String errorMessage = "";

    Entry(WriteRequest request, DirectTime time, Recipients recipients) {
      this.request = request;
      this.time = time;
      this.recipients = recipients;
    }

    void setError(ErrorCode code, String message) {
      errorCode = code;
      errorMessage = message;
    }
  }

  final List<Entry> entries;

  public DirectWriteBatch(int expectedCount) {
    entries = new ArrayList<>(expectedCount);
  }

  /** Adds a record. {@code request} has a writer and no context. */
  public void addWrite(WriteRequest request, DirectTime time, Recipients recipients) {
    entries.add(new Entry(request, time, recipients));
  }

  public int getCount() {
    return entries.size();
  }

  public Key getKey(int index) {
    return entries.get(index).request.key();
  }

  /** Returns the {@link ReplicaAck} of a record without an error. */
  public long getAck(int index) {
    return entries.get(index).ack;
  }

  /** Returns null if the record has no error. */
  public @Nullable ErrorCode getErrorCode(int index) {
    return entries.get(index).errorCode;
  }

  /** Returns the message of a record with an error. */
  public String getErrorMessage(int index) {
    return entries.get(index).errorMessage;
  }
}
