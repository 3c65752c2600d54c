package dev.weir.storage.space;

/** What takes disk space, in the order in which a filling disk refuses it. */
public enum SpaceUse {
  /** A value of a hint, or a repair of a copy that no read needs. */
  BACKGROUND_VALUE,
  CLIENT_VALUE,
  /** An acknowledged value that a replica lacks. Full nodes lack each other's last. */
  CATCH_UP_VALUE,
  /** A change without a value that frees none. Repair needs these to advance the watermark. */
  METADATA,
  /** A delete of a stored value, from any origin, or a collection. */
  DELETION,
  /** The copy of a live value by garbage collection. */
  CLEANING,
  /** The output of an index compaction. */
  COMPACTION
}
