package dev.weir.protocol;

import java.util.List;

/** One decoded RESP2 or RESP3 reply. */
public sealed interface Reply {
  /** An upper estimate of an element's objects, and of its RESP framing. */
  int ELEMENT_OVERHEAD_BYTES = 40;

  /** Estimates the heap that this reply holds. It exceeds the size of its encoded values. */
  default long estimateSizeBytes() {
    if (this instanceof Array array) {
      return ELEMENT_OVERHEAD_BYTES
          + array.elements().stream().mapToLong(Reply::estimateSizeBytes).sum();
    }
    return ELEMENT_OVERHEAD_BYTES + (this instanceof BulkString bulk ? bulk.bytes().length : 0L);
  }

  record SimpleString(String text) implements Reply {}

  /** An error reply, whose {@code text} starts with its code. */
  record SimpleError(String text) implements Reply {}

  record Int(long value) implements Reply {}

  record BulkString(byte[] bytes) implements Reply {}

  /** An array, a set, or a map as alternating keys and values. */
  record Array(List<Reply> elements) implements Reply {}

  enum Null implements Reply {
    INSTANCE
  }
}
