package dev.weir.protocol;

/** One frame from a client. Each gets exactly one reply. */
public sealed interface Request {
  /** The command name at index 0, then its arguments. The receiver owns the arrays. */
  record Command(byte[][] arguments) implements Request {}

  /** A complete frame that was discarded. The reply is this error; the connection stays usable. */
  record Refused(ErrorCode code, String message) implements Request {}
}
