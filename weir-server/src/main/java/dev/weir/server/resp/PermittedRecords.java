package dev.weir.server.resp;

import dev.weir.protocol.direct.FrameRecord;
import dev.weir.protocol.direct.WriteFrameReply;
import dev.weir.server.auth.Caller;
import dev.weir.server.data.RequestException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The records of a frame that the caller may write. A frame batches independent writes, so a denied
 * record fails alone.
 */
final class PermittedRecords {
  /** {@code nextIndex} is the index in {@link #records} of the record that follows it. */
  private record Denial(int nextIndex, RequestException error) {}

  private final FrameRecord[] records;
  private final @Nullable Queue<Denial> denials;

  private PermittedRecords(FrameRecord[] records, @Nullable Queue<Denial> denials) {
    this.records = records;
    this.denials = denials;
  }

  static PermittedRecords selectRecords(Caller caller, FrameRecord[] frame) {
    for (FrameRecord record : frame) {
      if (findDeniedKey(caller, record) != null) {
        return separateDenials(caller, frame);
      }
    }
    return new PermittedRecords(frame, null);
  }

  private static PermittedRecords separateDenials(Caller caller, FrameRecord[] frame) {
    List<FrameRecord> permitted = new ArrayList<>();
    Queue<Denial> denials = new ArrayDeque<>();
    for (FrameRecord record : frame) {
      byte[] deniedKey = findDeniedKey(caller, record);
      if (deniedKey == null) {
        permitted.add(record);
      } else {
        denials.add(new Denial(permitted.size(), caller.denyWrite(deniedKey)));
      }
    }
    return new PermittedRecords(permitted.toArray(FrameRecord[]::new), denials);
  }

  private static byte @Nullable [] findDeniedKey(Caller caller, FrameRecord record) {
    if (!caller.principal().canWrite(record.key())) {
      return record.key();
    }
    byte[] latestKey = record.latestKey();
    return latestKey == null || caller.principal().canWrite(latestKey) ? null : latestKey;
  }

  /** May be empty. */
  FrameRecord[] getRecords() {
    return records;
  }

  boolean hasDenials() {
    return denials != null;
  }

  /**
   * Adds the results of the denied records that directly precede the permitted one at {@code
   * index}.
   */
  void addDenialsBefore(int index, WriteFrameReply reply) {
    while (denials != null && !denials.isEmpty() && denials.element().nextIndex() == index) {
      RequestException error = denials.remove().error();
      reply.addError(error.getCode() + " " + error.getMessage());
    }
  }
}
