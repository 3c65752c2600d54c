package dev.weir.server.http;

import dev.weir.protocol.ErrorCode;

/** A refusal, sent as {@code {"error": code, "message": message}}. */
public final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private static final int MAX_QUOTING_MESSAGE_LENGTH = 4096;
  private final int status;
  private final String code;

  public HttpError(int status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    this.code = code;
  }

  public static HttpError createBadRequest(String message) {
    return createQuoting(400, ErrorCode.ERR, message);
  }

  /** Truncates a {@code message} that quotes the request, because no budget counts an error. */
  static HttpError createQuoting(int status, ErrorCode code, String message) {
    return new HttpError(
        status,
        code.name(),
        message.length() <= MAX_QUOTING_MESSAGE_LENGTH
            ? message
            : message.substring(0, MAX_QUOTING_MESSAGE_LENGTH) + "...");
  }

  public static HttpError of(ErrorCode code, String message) {
    int status =
        switch (code) {
          case ERR, BADCONTEXT -> 400;
          case NOAUTH -> 401;
          case NOPERM -> 403;
          case SUPERSEDED, SIBLINGS -> 409;
          case CURSOREXPIRED -> 410;
          case TOOLARGE -> 413;
          case OVERLOADED -> 429;
          case UNAVAILABLE -> 503;
        };
    return new HttpError(status, code.name(), message);
  }

  String getCode() {
    return code;
  }

  HttpReply toReply() {
    return HttpReply.ofJson(status, new Body(code, String.valueOf(getMessage())));
  }

  private record Body(String error, String message) {}
}
