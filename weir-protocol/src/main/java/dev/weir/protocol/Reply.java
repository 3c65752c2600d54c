package dev.weir.protocol;

import java.util.List;

/** One decoded RESP2 or RESP3 reply. */
public sealed interface Reply {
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
