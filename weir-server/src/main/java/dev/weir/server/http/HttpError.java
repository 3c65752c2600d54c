package dev.weir.server.http;

/** A refusal, sent as {@code {"error": code, "message": message}}. */
public final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String code;

  public HttpError(int status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    this.code = code;
  }

  public static HttpError createBadRequest(String message) {
    return new HttpError(400, "ERR", message);
  }

  HttpReply toReply() {
    return HttpReply.ofJson(status, new Body(code, String.valueOf(getMessage())));
  }

  private record Body(String error, String message) {}
}
