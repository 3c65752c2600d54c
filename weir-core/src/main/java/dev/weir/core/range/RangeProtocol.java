package dev.weir.core.range;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.version.Key;

/** The request from a {@link QuorumScan} to a {@link RangeReplica}. */
final class RangeProtocol {

  record Request(int partitionIndex, long placementEpoch, KeyRange range, PageLimit limit) {}

  /**
   * A replica's page, with the live values.
   *
   * @param omitsLastKey the page has no entry for its last key, whose values are too large for it
   */
  record Response(long watermarkMs, KeyPage page, boolean omitsLastKey) {}

  static final RpcMethod<Request, Response> READ =
      new RpcMethod<>(
          112,
          "range.read",
          TrafficClass.RANGE,
          MessageSafety.CLIENT_REQUEST,
          MessageSafety.READ_QUORUM,
          Codec.of(
              (request, output) -> {
                Wire.writeVarLong(output, request.partitionIndex());
                KeyRange.CODEC.encode(request.range(), output.writeLong(request.placementEpoch()));
                PageLimit.CODEC.encode(request.limit(), output);
                Key tagKey = request.range().tagKey();
                if (tagKey != null) {
                  Key.CODEC.encode(tagKey, output);
                }
              },
              input -> {
                int partitionIndex = Wire.readVarInt(input);
                long placementEpoch = input.readLong();
                KeyRange range = KeyRange.CODEC.decode(input);
                PageLimit limit = PageLimit.CODEC.decode(input);
                Key tagKey = input.isReadable() ? Key.CODEC.decode(input) : null;
                return new Request(partitionIndex, placementEpoch, range.withTagKey(tagKey), limit);
              }),
          Codec.of(
              (response, output) -> {
                output.writeLong(response.watermarkMs());
                KeyPage.VALUES_CODEC.encode(response.page(), output);
                output.writeBoolean(response.omitsLastKey());
              },
              input ->
                  new Response(
                      input.readLong(), KeyPage.VALUES_CODEC.decode(input), input.readBoolean())));

  private RangeProtocol() {}
}
