package dev.weir.server.data;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.WritePriority;
import org.jspecify.annotations.Nullable;

/** The unparsed options of a put or delete, over RESP or HTTP. Null means absent. */
public record WriteArguments(
    byte @Nullable [] writer,
    byte @Nullable [] sequence,
    byte @Nullable [] context,
    byte @Nullable [] ttl,
    byte @Nullable [] epoch,
    byte @Nullable [] latestKey,
    byte @Nullable [] priority) {

  /**
   * Checks the syntax; the coordinator checks the limits. {@code value} is null for a delete.
   *
   * @throws RequestException if the options are invalid
   */
  public WriteRequest toRequest(Key key, byte @Nullable [] value) {
    if ((writer == null) != (sequence == null)) {
      throw new RequestException("WRITER and SEQ must be given together");
    }
    if (writer == null && epoch != null) {
      throw new RequestException("EPOCH needs WRITER and SEQ");
    }
    // An unset variable in many clients would make them all one writer, replacing each other.
    if (writer != null && writer.length == 0) {
      throw new RequestException("WRITER must not be empty");
    }
    if (value == null && ttl != null) {
      throw new RequestException("a delete takes no TTL");
    }
    return new WriteRequest(
        key,
        value,
        writer,
        epoch == null ? 0 : Arguments.parseInteger("EPOCH", epoch, 0),
        sequence == null ? 0 : Arguments.parseInteger("SEQ", sequence, 0),
        context,
        ttl == null ? 0 : Arguments.parseInteger("TTL", ttl, 1),
        /* hasEarlierCopy= */ false,
        latestKey == null ? null : new Key(latestKey),
        /* compressedValue= */ null,
        parsePriority(priority));
  }

  /** Throws {@link RequestException} unless {@code argument} is absent or a priority. */
  public static WritePriority parsePriority(byte @Nullable [] argument) {
    if (argument == null) {
      return WritePriority.NORMAL;
    }
    for (WritePriority priority : WritePriority.values()) {
      if (Arguments.matchesKeyword(argument, priority.name())) {
        return priority;
      }
    }
    throw new RequestException(
        "PRIORITY must be NORMAL or LOW, but is " + Arguments.quoteArgument(argument));
  }
}
