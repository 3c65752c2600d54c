package dev.weir.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.cluster.membership.ChangeFlags;
import dev.weir.core.cluster.membership.ClusterOperationException;
import dev.weir.core.cluster.membership.OperationResult;
import dev.weir.core.runtime.OperationException;
import dev.weir.server.auth.AuditEvent;
import dev.weir.server.http.Access;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpError;
import dev.weir.server.http.HttpReply;
import dev.weir.server.http.Route;
import dev.weir.server.http.Router;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers operator routes with their shared rules: credentials, errors and the action log. A
 * parameter outside a route's {@code parameterNames} is refused, so that a misspelled or
 * unsupported {@code dry_run} cannot make a real change.
 */
final class OperatorRouter {
  private static final Logger LOG = LoggerFactory.getLogger("operator");
  private static final long BULK_LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Runs on the event loop, and returns the JSON reply. */
  interface Handler extends Function<HttpCall, CompletableFuture<?>> {}

  private final Router router;

  OperatorRouter(Router router) {
    this.router = router;
  }

  /** Adds a query that a monitor may use, so its reply must hold no key, value or user. */
  void addStatusQuery(String path, Set<String> parameterNames, Handler handler) {
    router.addRoute(
        "GET", path, Access.MONITOR, call -> callHandler(call, parameterNames, handler));
  }

  void addQuery(String path, Handler handler) {
    addQuery(path, Set.of(), handler);
  }

  void addQuery(String path, Set<String> parameterNames, Handler handler) {
    router.addRoute(
        "GET", path, Access.OPERATOR, call -> callHandler(call, parameterNames, handler));
  }

  /** Adds a logged action. */
  void addAction(String path, Set<String> parameterNames, Handler handler) {
    addActionWithBody(
        path,
        parameterNames,
        call -> {
          if (call.body().length > 0) {
            throw HttpError.createBadRequest(
                "parameters belong in the query string, not in the body");
          }
          return handler.apply(call);
        });
  }

  /** Adds a logged action whose body, which may hold a secret, is not logged. */
  void addActionWithBody(String path, Set<String> parameterNames, Handler handler) {
    router.addRoute(
        "POST",
        path,
        Access.OPERATOR,
        call -> {
          String action = describeAction(path, call);
          LOG.info("{} requested by {}", action, call.remoteAddress());
          call.caller().recordOperation(AuditEvent.Type.OPERATION, action, null);
          return callHandler(
                  call,
                  parameterNames,
                  argument ->
                      handler
                          .apply(argument)
                          .thenApply(
                              body -> {
                                recordResult(
                                    call,
                                    action,
                                    body instanceof OperationResult result
                                        ? "succeeded: " + result.message()
                                        : "succeeded");
                                return body;
                              }))
              .whenComplete(
                  (reply, failure) -> {
                    if (failure != null) {
                      recordResult(call, action, "failed: " + describeFailure(failure));
                    }
                  });
        });
  }

  private static void recordResult(HttpCall call, String action, String result) {
    LOG.info("{} {}", action, result);
    call.caller().recordOperation(AuditEvent.Type.OPERATION_RESULT, action, result);
  }

  /**
   * Adds a route that moves stored data, and whose handler builds the reply. One command makes
   * millions of such requests, so each remote host is logged once a minute.
   */
  void addBulkRoute(
      String method, String path, Set<String> parameterNames, int maxBodyBytes, Route route) {
    Map<String, Long> logTimesNanos = new HashMap<>();
    router.addRoute(
        method,
        path,
        Access.OPERATOR,
        maxBodyBytes,
        call -> {
          long nowNanos = call.receivedNanos();
          logTimesNanos.values().removeIf(nanos -> nowNanos - nanos > BULK_LOG_INTERVAL_NANOS);
          String host = call.remoteAddress().replaceFirst(":\\d+$", "");
          if (logTimesNanos.putIfAbsent(host, nowNanos) == null) {
            LOG.info("{} requested by {}", path, call.remoteAddress());
          }
          call.caller().recordBulkAccess(AuditEvent.Type.BACKUP, method + " " + path);
          return callRoute(call, parameterNames, route);
        });
  }

  static ChangeFlags getChangeFlags(HttpCall call) {
    return new ChangeFlags(
        call.getFlag("force"),
        call.getFlag("accept_data_loss"),
        call.getFlag("accept_risk"),
        call.getFlag("dry_run"));
  }

  /** Returns the comma-separated values of a required parameter. */
  static List<String> requireList(HttpCall call, String name) {
    return List.of(call.requireParameter(name).split(",", -1));
  }

  static long getNumber(HttpCall call, String name, long defaultValue, long min, long max) {
    return call.getParameter(name) == null ? defaultValue : requireNumber(call, name, min, max);
  }

  static long requireNumber(HttpCall call, String name, long min, long max) {
    String text = call.requireParameter(name);
    String expectation = "%s must be from %d to %d, but is '%s'".formatted(name, min, max, text);
    try {
      long value = Long.parseLong(text);
      if (value < min || value > max) {
        throw HttpError.createBadRequest(expectation);
      }
      return value;
    } catch (NumberFormatException e) {
      throw HttpError.createBadRequest(expectation);
    }
  }

  private static CompletableFuture<HttpReply> callHandler(
      HttpCall call, Set<String> parameterNames, Handler handler) {
    return callRoute(
        call,
        parameterNames,
        argument -> handler.apply(argument).thenApply(body -> HttpReply.ofJson(200, body)));
  }

  private static CompletableFuture<HttpReply> callRoute(
      HttpCall call, Set<String> parameterNames, Route route) {
    return CompletableFuture.completedFuture(call)
        .thenCompose(
            argument -> {
              argument.checkParameterNames(parameterNames);
              return route.handle(argument);
            })
        .exceptionally(
            failure -> {
              throw new CompletionException(toHttpError(OperationException.unwrap(failure)));
            });
  }

  private static Throwable toHttpError(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof ClusterOperationException refusal) {
      int status =
          switch (refusal.getCode()) {
            case INVALID -> 400;
            case REFUSED -> 409;
            case NO_QUORUM, NOT_JOINED -> 503;
          };
      return new HttpError(status, refusal.getCode().name(), message);
    }
    return failure instanceof OperationException
        ? new HttpError(503, "UNAVAILABLE", message)
        : failure;
  }

  /** Percent-encodes the parameters, so that a value cannot forge a log line. */
  private static String describeAction(String path, HttpCall call) {
    StringJoiner description = new StringJoiner(" ").add(path);
    for (String name : call.parameters().keySet()) {
      description.add(
          URLEncoder.encode(name, UTF_8)
              + "="
              + URLEncoder.encode(call.requireParameter(name), UTF_8));
    }
    return description.toString();
  }

  private static String describeFailure(Throwable failure) {
    return String.valueOf(OperationException.unwrap(failure).getMessage())
        .replaceAll("\\p{Cc}", "?");
  }
}
