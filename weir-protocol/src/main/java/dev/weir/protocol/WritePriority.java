package dev.weir.protocol;

/** Which capacity a write may use. Its durability is the same with both. */
public enum WritePriority {
  NORMAL,
  /** It uses only the capacity that other requests leave. It waits, and is then refused. */
  LOW
}
