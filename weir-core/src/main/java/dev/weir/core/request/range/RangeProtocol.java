package dev.weir.core.request.range;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.request.quorum.ReplicaPage;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;

/** The request from a {@link QuorumScan} to a {@link RangeReplica}. */
final class RangeProtocol {

  record Request(int partitionIndex, long placementEpoch, KeyRange range, PageLimit limit) {}

  static final RpcMethod<Request, ReplicaPage> READ =
      createMethod(112, "range.read", /* loadsValues= */ true);

  /** As {@link #READ}, without values. */
  static final RpcMethod<Request, ReplicaPage> LIST =
      createMethod(118, "range.list", /* loadsValues= */ false);

  private RangeProtocol() {}

  static RpcMethod<Request, ReplicaPage> selectMethod(Request request) {

    return request.limit().loadsValues() ? READ : LIST;
  }

  private static RpcMethod<Request, ReplicaPage> createMethod(
      int id, String name, boolean loadsValues) {
    Codec<Request> requestCodec =
        Codec.of(
            (request, output) -> {
              Wire.writeVarLong(output, request.partitionIndex());
              KeyRange.CODEC.encode(request.range(), output.writeLong(request.placementEpoch()));
              PageLimit.CODEC.encode(request.limit(), output);
              Key.CODEC.encodeNullable(request.range().tagKey(), output);
              ScanFilter.CODEC.encodeNullable(request.range().filter(), output);
            },
            input -> {
              int partitionIndex = Wire.readVarInt(input);
              long placementEpoch = input.readLong();
              KeyRange range = KeyRange.CODEC.decode(input);
              PageLimit limit = PageLimit.CODEC.decode(input);
              return new Request(
                  partitionIndex,
                  placementEpoch,
                  range
                      .withTagKey(Key.CODEC.decodeNullable(input))
                      .withFilter(ScanFilter.CODEC.decodeNullable(input)),
                  loadsValues ? limit : limit.withoutValues());
            });
    return new RpcMethod<>(
        id,
        name,
        TrafficClass.RANGE,
        MessageSafety.CLIENT_REQUEST,
        MessageSafety.READ_QUORUM,
        requestCodec,
        ReplicaPage.createCodec(loadsValues ? KeyPage.VALUES_CODEC : KeyPage.METADATA_CODEC));
  }
}
