package dev.weir.server.http;

import dev.weir.core.runtime.EventLoop;
import dev.weir.server.data.WriteArguments;
import dev.weir.server.load.ClientId;
import dev.weir.server.load.RequestKind;
import dev.weir.server.load.RequestLog;
import dev.weir.server.load.RequestTrace;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Passes HTTP data requests to the {@link RequestLog}. Thread ownership: the event loop only. */
public record RouteTracer(EventLoop loop, RequestLog log) {
  Route traceRoute(RequestKind kind, String name, Route route) {
    return call -> {
      RequestTrace trace = startTrace(call, kind, name);
      List<byte[]> keys = call.repeatedValues();
      Map<String, byte[]> parameters = call.parameters();
      if (keys.isEmpty()) {
        trace.setKeys(
            parameters.getOrDefault("key", parameters.getOrDefault("tag", new byte[0])), 1);
      } else {
        trace.setKeys(keys.get(0), keys.size());
      }
      CompletableFuture<HttpReply> reply = route.handle(call);
      trace.setPriority(WriteArguments.parsePriority(parameters.get("priority")));
      reply.thenAcceptAsync(result -> trace.finishRequest(result.resultBytes()), loop);
      return reply;
    };
  }

  RequestTrace startTrace(HttpCall call, RequestKind kind, String name) {
    return log.startRequest(ClientId.of(call.caller(), ""), kind, name, call.receivedNanos());
  }
}
