package dev.weir.protocol;

/** A connection starts in {@link #RESP2}; {@code HELLO} selects the version. */
public enum RespVersion {
  RESP2,
  RESP3
}
