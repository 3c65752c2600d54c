package dev.weir.client;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Reply;
import dev.weir.protocol.RetryAdvice;

/** A failed operation. The subclass says whether a write can have taken effect. */
public abstract sealed class WeirException extends RuntimeException
    permits RefusedException, OutcomeUnknownException, ConflictException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  WeirException(ErrorCode code, String message) {
    super(code + " " + message);
    this.code = code;
  }

  /** Records nothing: the trace would show only the event loop, and overload creates many. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }

  /** For a failure that is thrown to the caller. The source launcher needs a trace to print it. */
  WeirException captureStackTrace() {
    super.fillInStackTrace();
    return this;
  }

  /** Returns the server's error code, or the equivalent for a failure inside the client. */
  public ErrorCode getCode() {
    return code;
  }

  /** Returns whether another node, or a later attempt, may succeed. */
  boolean isTemporary() {
    return code == ErrorCode.UNAVAILABLE || code == ErrorCode.OVERLOADED;
  }

  /** {@code advice} is a constant of {@link RetryAdvice}. */
  boolean hasAdvice(String advice) {
    return code == ErrorCode.OVERLOADED && String.valueOf(getMessage()).endsWith(advice);
  }

  /** Returns the message without its leading code. */
  public String getDetail() {
    return String.valueOf(getMessage()).substring(code.name().length() + 1);
  }

  static WeirException fromReply(Reply.SimpleError error) {
    String[] words = error.text().split(" ", 2);
    String detail = words.length > 1 ? words[1] : "";
    return switch (words[0]) {
      case "UNAVAILABLE" -> new OutcomeUnknownException(ErrorCode.UNAVAILABLE, detail);
      case "SUPERSEDED", "SIBLINGS" -> new ConflictException(ErrorCode.valueOf(words[0]), detail);
      case "OVERLOADED", "TOOLARGE", "BADCONTEXT", "CURSOREXPIRED", "NOAUTH", "NOPERM", "ERR" ->
          new RefusedException(ErrorCode.valueOf(words[0]), detail);
      case "MOVED" ->
          new RefusedException(
              ErrorCode.OVERLOADED, "the node has left the cluster" + RetryAdvice.USE_ANOTHER_NODE);
      case "WRONGPASS" -> new RefusedException(ErrorCode.NOAUTH, detail);
      default -> new OutcomeUnknownException(ErrorCode.ERR, error.text());
    };
  }

  boolean isUnknownOption() {
    return code == ErrorCode.ERR && getDetail().startsWith("unknown option");
  }
}
