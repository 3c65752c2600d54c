package dev.weir.protocol;

/** The first word of an error reply. A constant's name is its wire form. */
public enum ErrorCode {
  /** No quorum within the deadline. For a write the outcome is unknown: it may still appear. */
  UNAVAILABLE,
  /** Shed at admission. Nothing was stored. */
  OVERLOADED,
  /** A later version already replaces this writer's sequence. Not an acknowledgement. */
  SUPERSEDED,
  /** A write would exceed {@link Limits#MAX_SIBLING_COUNT}, or {@code GET} found several values. */
  SIBLINGS,
  /** An argument exceeds one of the {@link Limits}. Nothing was stored. */
  TOOLARGE,
  /** The context is damaged or belongs to another key. Nothing was stored. */
  BADCONTEXT,
  /** The change feed no longer retains all changes after this cursor. */
  CURSOREXPIRED,
  /** The credentials are missing, wrong, or do not permit the request. Nothing was stored. */
  NOAUTH,
  /** The user may not run this command, or access this key. Nothing was stored. */
  NOPERM,
  /** Bad syntax. Nothing was stored. */
  ERR
}
