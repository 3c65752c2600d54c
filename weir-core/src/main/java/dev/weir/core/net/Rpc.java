package dev.weir.core.net;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Requests with a response and a timeout, for everything except the client data path. A request can
 * be handled more than once, and after its call has failed.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Rpc {
  /** No response arrived. The request may or may not have been handled. */
  public static final class NoResponseException extends OperationException {
    private static final long serialVersionUID = 1L;

    NoResponseException(String message) {
      super(message);
    }
  }

  /** Exactly one of {@code body} and {@code error} is set. */
  private record Envelope<T>(long callId, @Nullable T body, @Nullable String error) {}

  private record Call<R>(NodeId destination, CompletableFuture<R> response, Cancellable timeout) {}

  public static final int RESPONSE_ID_OFFSET = 128;

  private final EventLoop loop;
  private final Messenger messenger;
  private final Map<Integer, Endpoint<?, ?>> endpoints = new HashMap<>();
  private final List<Endpoint<?, ?>> orderedEndpoints = new ArrayList<>();

  /** Starts at a random value, so that a response to an earlier process matches no call. */
  private long nextCallId;

  public Rpc(EventLoop loop, Messenger messenger) {
    this.loop = loop;
    this.messenger = messenger;
    this.nextCallId = loop.getRandom().nextLong();
    messenger.addPeerUnreachableListener(
        peer -> List.copyOf(orderedEndpoints).forEach(endpoint -> endpoint.failCalls(peer)));
  }

  /**
   * Serves {@code method}. An {@link OperationException} from {@code handler}, thrown or in its
   * future, reaches the caller with its message. Any other exception stops this node.
   */
  public <Q, R> void register(
      RpcMethod<Q, R> method, BiFunction<NodeId, Q, CompletableFuture<R>> handler) {
    Endpoint<Q, R> endpoint = getEndpoint(method);
    messenger.register(
        endpoint.requestType, (sender, request) -> endpoint.serve(sender, request, handler));
  }

  /** Serves a {@code method} that changes no state, so that any exception fails that call alone. */
  public <Q, R> void registerQuery(
      RpcMethod<Q, R> method, BiFunction<NodeId, Q, CompletableFuture<R>> handler) {
    register(
        method,
        (sender, request) ->
            Futures.runQuery(loop, method.name(), () -> handler.apply(sender, request)));
  }

  /**
   * Calls {@code method} on {@code destination}, which may be this node. The future completes in a
   * later task, exceptionally with {@link NoResponseException} or the handler's {@link
   * OperationException}.
   */
  public <Q, R> CompletableFuture<R> call(
      NodeId destination, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    return getEndpoint(method).call(destination, request, timeoutMs);
  }

  /** Calls all {@code nodes} at once, and returns the responses of those that answered. */
  public <Q, R> CompletableFuture<Map<NodeId, R>> callAll(
      Collection<NodeId> nodes, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    Map<NodeId, R> responses = new TreeMap<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (NodeId node : nodes) {
      calls.add(
          Futures.toOptional(loop, call(node, method, request, timeoutMs))
              .thenAccept(response -> response.ifPresent(body -> responses.put(node, body))));
    }
    return Futures.awaitAll(calls).thenApply(unused -> responses);
  }

  @SuppressWarnings("unchecked") // An id belongs to one method.
  private <Q, R> Endpoint<Q, R> getEndpoint(RpcMethod<Q, R> method) {
    return (Endpoint<Q, R>) endpoints.computeIfAbsent(method.id(), id -> new Endpoint<>(method));
  }

  private static <T> MessageType<Envelope<T>> createEnvelopeType(
      int id, TrafficClass trafficClass, MessageSafety safety, Codec<T> bodyCodec) {
    Codec<Envelope<T>> codec =
        Codec.of(
            (envelope, output) -> {
              T body = envelope.body();
              output.writeLong(envelope.callId()).writeBoolean(body != null);
              if (body != null) {
                bodyCodec.encode(body, output);
              } else {
                Wire.writeString(output, String.valueOf(envelope.error()));
              }
            },
            input -> {
              long callId = input.readLong();
              return input.readBoolean()
                  ? new Envelope<>(callId, bodyCodec.decode(input), null)
                  : new Envelope<>(callId, null, Wire.readString(input));
            });
    return new MessageType<>(id, trafficClass, safety, codec);
  }

  private final class Endpoint<Q, R> {
    private final String name;
    private final MessageType<Envelope<Q>> requestType;
    private final MessageType<Envelope<R>> responseType;
    private final Map<Long, Call<R>> calls = new LinkedHashMap<>();

    Endpoint(RpcMethod<Q, R> method) {
      name = method.name();
      requestType =
          createEnvelopeType(
              method.id(), method.trafficClass(), method.requestSafety(), method.requestCodec());
      responseType =
          createEnvelopeType(
              method.id() + RESPONSE_ID_OFFSET,
              method.trafficClass(),
              method.responseSafety(),
              method.responseCodec());
      messenger.register(responseType, (sender, response) -> completeCall(response));
      orderedEndpoints.add(this);
    }

    CompletableFuture<R> call(NodeId destination, Q request, long timeoutMs) {
      long callId = nextCallId++;
      boolean sent =
          messenger.send(destination, requestType, new Envelope<>(callId, request, null));
      Cancellable timeout =
          sent
              ? loop.scheduleMillis(timeoutMs, () -> failCall(callId, "timeoutMs=" + timeoutMs))
              : loop.scheduleMillis(1, () -> failCall(callId, "unreachable"));
      var response = new CompletableFuture<R>();
      calls.put(callId, new Call<>(destination, response, timeout));
      return response;
    }

    void serve(
        NodeId sender, Envelope<Q> request, BiFunction<NodeId, Q, CompletableFuture<R>> handler) {
      Q body = request.body();
      if (body == null) {
        return;
      }
      CompletableFuture.completedFuture(body)
          .thenCompose(argument -> handler.apply(sender, argument))
          .thenApply(
              result -> new Envelope<>(request.callId(), Objects.requireNonNull(result), null))
          .exceptionally(
              cause ->
                  new Envelope<>(request.callId(), null, loop.failIfUnexpected(cause).getMessage()))
          .thenAccept(response -> messenger.send(sender, responseType, response))
          .exceptionally(
              cause -> {
                loop.reportIfUnexpected("encoding of the response to " + name, cause);
                return null;
              });
    }

    void failCalls(NodeId destination) {
      calls.entrySet().stream()
          .filter(entry -> entry.getValue().destination().equals(destination))
          .map(Map.Entry::getKey)
          .toList()
          .forEach(callId -> failCall(callId, "connection lost"));
    }

    private void completeCall(Envelope<R> response) {
      Call<R> call = calls.remove(response.callId());
      if (call == null) {
        return;
      }
      call.timeout().cancel();
      if (response.body() != null) {
        call.response().complete(response.body());
      } else {
        call.response()
            .completeExceptionally(new OperationException(String.valueOf(response.error())));
      }
    }

    private void failCall(long callId, String reason) {
      Call<R> call = calls.remove(callId);
      if (call != null) {
        call.timeout().cancel();
        call.response()
            .completeExceptionally(
                new NoResponseException(
                    "no response to " + name + " from node " + call.destination() + ": " + reason));
      }
    }
  }
}
