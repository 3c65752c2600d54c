package dev.weir.core.range;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.replica.PageFlags;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** The request from a {@link QuorumScan} to a {@link RangeReplica}. */
final class RangeProtocol {

  record Request(int partitionIndex, long placementEpoch, KeyRange range, PageLimit limit) {}

  /**
   * A replica's page, with the live values.
   *
   * @param omitsLastKey the page has no entry for its last key, whose values are too large for it
   */
  record Response(long watermarkMs, KeyPage page, boolean omitsLastKey, boolean needsAllReplicas) {}

  private static final Codec<Response> RESPONSE_CODEC =
      Codec.of(
          (response, output) -> {
            output.writeLong(response.watermarkMs());
            KeyPage.VALUES_CODEC.encode(response.page(), output);
            output.writeByte(
                PageFlags.encode(response.omitsLastKey(), response.needsAllReplicas()));
          },
          input -> {
            long watermarkMs = input.readLong();
            KeyPage page = KeyPage.VALUES_CODEC.decode(input);
            int flags = input.readByte();
            return new Response(
                watermarkMs,
                page,
                PageFlags.omitsLastKey(flags),
                PageFlags.needsAllReplicas(flags));
          });

  static final RpcMethod<Request, Response> READ =
      createMethod(
          112,
          "range.read",
          (range, output) -> {
            Key tagKey = range.tagKey();
            if (tagKey != null) {
              Key.CODEC.encode(tagKey, output);
            }
          },
          (range, input) -> range.withTagKey(input.isReadable() ? Key.CODEC.decode(input) : null));

  /** For a range with a filter. It is sent only while the feature gate is open. */
  static final RpcMethod<Request, Response> SCAN =
      createMethod(
          119,
          "range.scan",
          (range, output) ->
              ScanFilter.CODEC.encode(Objects.requireNonNull(range.filter()), output),
          (range, input) -> range.withFilter(ScanFilter.CODEC.decode(input)));

  private RangeProtocol() {}

  /** A request ends with a suffix, which holds a component that {@link KeyRange#CODEC} omits. */
  private static RpcMethod<Request, Response> createMethod(
      int id,
      String name,
      BiConsumer<KeyRange, ByteBuf> suffixEncoder,
      BiFunction<KeyRange, ByteBuf, KeyRange> suffixDecoder) {
    Codec<Request> requestCodec =
        Codec.of(
            (request, output) -> {
              Wire.writeVarLong(output, request.partitionIndex());
              KeyRange.CODEC.encode(request.range(), output.writeLong(request.placementEpoch()));
              PageLimit.CODEC.encode(request.limit(), output);
              suffixEncoder.accept(request.range(), output);
            },
            input -> {
              int partitionIndex = Wire.readVarInt(input);
              long placementEpoch = input.readLong();
              KeyRange range = KeyRange.CODEC.decode(input);
              PageLimit limit = PageLimit.CODEC.decode(input);
              return new Request(
                  partitionIndex, placementEpoch, suffixDecoder.apply(range, input), limit);
            });
    return new RpcMethod<>(
        id,
        name,
        TrafficClass.RANGE,
        MessageSafety.CLIENT_REQUEST,
        MessageSafety.READ_QUORUM,
        requestCodec,
        RESPONSE_CODEC);
  }
}
