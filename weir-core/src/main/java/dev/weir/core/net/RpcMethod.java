package dev.weir.core.net;

import dev.weir.core.codec.Codec;

/** A request and its response. {@code id} shares its range with {@link MessageType#id}. */
public record RpcMethod<Q, R>(
    int id,
    String name,
    TrafficClass trafficClass,
    MessageSafety requestSafety,
    MessageSafety responseSafety,
    Codec<Q> requestCodec,
    Codec<R> responseCodec) {

  public static <Q, R> RpcMethod<Q, R> ofJson(
      int id,
      String name,
      TrafficClass trafficClass,
      MessageSafety requestSafety,
      MessageSafety responseSafety,
      Class<Q> request,
      Class<R> response) {
    return new RpcMethod<>(
        id,
        name,
        trafficClass,
        requestSafety,
        responseSafety,
        Codec.json(request),
        Codec.json(response));
  }
}
