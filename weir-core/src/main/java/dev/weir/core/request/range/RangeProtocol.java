package dev.weir.core.request.range;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.FrameTrailer;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.request.replica.PageFlags;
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

  static final RpcMethod<Request, Response> READ =
      createMethod(
          112,
          "range.read",
          /* loadsValues= */ true,
          RangeProtocol::encodeTagKey,
          RangeProtocol::decodeTagKey);

  /** As {@link #READ}, without values. It is sent only while the feature gate is open. */
  static final RpcMethod<Request, Response> LIST =
      createMethod(
          118,
          "range.list",
          /* loadsValues= */ false,
          RangeProtocol::encodeTagKey,
          RangeProtocol::decodeTagKey);

  /** For a range with a filter. It is sent only while the feature gate is open. */
  static final RpcMethod<Request, Response> SCAN =
      createMethod(
          119,
          "range.scan",
          /* loadsValues= */ true,
          RangeProtocol::encodeFilter,
          RangeProtocol::decodeFilter);

  /** As {@link #SCAN}, without values. It is sent only while the gate of protocol 7 is open. */
  static final RpcMethod<Request, Response> SCAN_KEYS =
      createMethod(
          126,
          "range.scan_keys",
          /* loadsValues= */ false,
          RangeProtocol::encodeFilter,
          RangeProtocol::decodeFilter);

  private RangeProtocol() {}

  static RpcMethod<Request, Response> selectMethod(Request request) {
    if (request.range().filter() != null) {
      return request.limit().loadsValues() ? SCAN : SCAN_KEYS;
    }
    return request.limit().loadsValues() ? READ : LIST;
  }

  private static void encodeFilter(KeyRange range, ByteBuf output) {
    ScanFilter.CODEC.encode(Objects.requireNonNull(range.filter()), output);
  }

  private static KeyRange decodeFilter(KeyRange range, ByteBuf input) {
    return range.withFilter(ScanFilter.CODEC.decode(input));
  }

  private static void encodeTagKey(KeyRange range, ByteBuf output) {
    Key tagKey = range.tagKey();
    if (tagKey != null) {
      Key.CODEC.encode(tagKey, output);
    }
  }

  private static KeyRange decodeTagKey(KeyRange range, ByteBuf input) {
    return range.withTagKey(FrameTrailer.hasSuffix(input) ? Key.CODEC.decode(input) : null);
  }

  /** A request ends with a suffix, which holds a component that {@link KeyRange#CODEC} omits. */
  private static RpcMethod<Request, Response> createMethod(
      int id,
      String name,
      boolean loadsValues,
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
                  partitionIndex,
                  placementEpoch,
                  suffixDecoder.apply(range, input),
                  loadsValues ? limit : limit.withoutValues());
            });
    return new RpcMethod<>(
        id,
        name,
        TrafficClass.RANGE,
        MessageSafety.CLIENT_REQUEST,
        MessageSafety.READ_QUORUM,
        requestCodec,
        createResponseCodec(loadsValues ? KeyPage.VALUES_CODEC : KeyPage.METADATA_CODEC));
  }

  private static Codec<Response> createResponseCodec(Codec<KeyPage> pageCodec) {
    return Codec.of(
        (response, output) -> {
          output.writeLong(response.watermarkMs());
          pageCodec.encode(response.page(), output);
          output.writeByte(PageFlags.encode(response.omitsLastKey(), response.needsAllReplicas()));
        },
        input -> {
          long watermarkMs = input.readLong();
          KeyPage page = pageCodec.decode(input);
          int flags = input.readByte();
          return new Response(
              watermarkMs, page, PageFlags.omitsLastKey(flags), PageFlags.needsAllReplicas(flags));
        });
  }
}
