package dev.weir.core.replication.pull;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.AddressRule;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.StampRule;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.tree.BucketDigest;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.PartRequest;
import dev.weir.core.version.Version;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The requests with which one node pulls a partition's data from another. */
final class PullProtocol {
  static final long TIMEOUT_MS = 10_000;

  /** A request gets time for its bytes at 1 Mbit/s. */
  private static final long MIN_BYTES_PER_MS = 125;

  /** The scheduler's cost of looking up or listing one key. */
  static final long METADATA_COST_BYTES = 128;

  /** A sync is void if the source's generation or placement epoch changes while it runs. */
  record SourceState(
      long generation,
      long placementEpoch,
      boolean isOwner,
      boolean caughtUp,
      boolean copyLost,
      long watermarkMs,
      long completeTimeMs) {}

  /**
   * Asks for the leaves, or for the buckets from {@code fromMs} that changed after {@code cursor}.
   */
  record DescribeRequest(
      int partitionIndex,
      WorkClass workClass,
      long minPlacementEpoch,
      ScanRange.Dimension dimension,
      long fromMs,
      PullCursor cursor) {}

  /** Identifies a point in the overwrite log of one tree object. */
  record OverwriteMark(long treeId, long sequence) {}

  /**
   * By write time, it has the requested buckets and no leaves. By key hash, it has all of both.
   *
   * @param runs those that may have a key in {@code buckets}
   * @param oldDigest with buckets: {@link HashTree#computeDigestBefore} the higher watermark, or
   *     null if it has gained nothing after the cursor
   */
  record Description(
      SourceState state,
      PullCursor end,
      long overwriteSequence,
      long keyCount,
      List<BucketDigest> buckets,
      List<RunSummary> runs,
      @Nullable Long oldDigest,
      long[] leaves) {
    OverwriteMark getMark() {
      return new OverwriteMark(end.treeId(), overwriteSequence);
    }
  }

  /** Ends a pass. With a {@code mark} it asks for the keys overwritten since then. */
  record FinishRequest(int partitionIndex, @Nullable OverwriteMark mark) {}

  /** {@code overwrittenKeys} is null if the source no longer knows them all. */
  record FinishResponse(SourceState state, @Nullable List<Key> overwrittenKeys) {}

  /** {@code costBytes} is the expected size of the states. */
  record KeysRequest(int partitionIndex, WorkClass workClass, long costBytes, List<Key> keys) {}

  record FetchPartRequest(int partitionIndex, WorkClass workClass, PartRequest part) {}

  record LookupResponse(SourceState state, List<KeyState> keyStates) {}

  /** {@code deltas} have their values. */
  record SkippedPage(int partitionIndex, List<KeyEntry> deltas) {}

  static final long MAX_PAGE_BYTES = 1 << 20;

  private static final Codec<List<RunSummary>> RUNS = Codec.listOf(RunSummary.CODEC);
  private static final WorkClass[] WORK_CLASSES = WorkClass.values();
  private static final ScanRange.Dimension[] DIMENSIONS = ScanRange.Dimension.values();
  private static final Codec<SourceState> STATE =
      Codec.of(
          (state, output) ->
              output
                  .writeLong(state.generation())
                  .writeLong(state.placementEpoch())
                  .writeBoolean(state.isOwner())
                  .writeBoolean(state.caughtUp())
                  .writeBoolean(state.copyLost())
                  .writeLong(state.watermarkMs())
                  .writeLong(state.completeTimeMs()),
          input ->
              new SourceState(
                  input.readLong(),
                  input.readLong(),
                  input.readBoolean(),
                  input.readBoolean(),
                  input.readBoolean(),
                  input.readLong(),
                  input.readLong()));
  private static final Codec<OverwriteMark> MARK =
      Codec.of(
          (mark, output) -> output.writeLong(mark.treeId()).writeLong(mark.sequence()),
          input -> new OverwriteMark(input.readLong(), input.readLong()));
  private static final Codec<List<Key>> KEYS = Codec.listOf(Key.CODEC);
  private static final Codec<List<BucketDigest>> BUCKETS = Codec.listOf(BucketDigest.CODEC);
  private static final Codec<List<KeyState>> METADATA = Codec.listOf(KeyStateCodec.METADATA);

  private static final Codec<KeysRequest> KEYS_REQUEST =
      Codec.of(
          (request, output) -> {
            Wire.writeVarLong(output, request.partitionIndex());
            Wire.writeVarLong(output, request.workClass().ordinal());
            Wire.writeVarLong(output, request.costBytes());
            KEYS.encode(request.keys(), output);
          },
          input ->
              new KeysRequest(
                  Wire.readVarInt(input),
                  Wire.readEnum(input, WORK_CLASSES),
                  Wire.readVarLong(input),
                  KEYS.decode(input)));

  /** A copy must not count with a lower horizon floor than the sources that have filled it. */
  private static final MessageSafety RESPONSE_SAFETY =
      new MessageSafety(MessageSafety.REPAIR.address(), StampRule.EXEMPT);

  static final RpcMethod<DescribeRequest, Description> DESCRIBE =
      createMethod(
          50,
          "repair.describe",
          MessageSafety.REPAIR,
          Codec.of(
              (request, output) -> {
                Wire.writeVarLong(output, request.partitionIndex());
                output.writeByte(request.workClass().ordinal());
                output.writeLong(request.minPlacementEpoch());
                output.writeByte(request.dimension().ordinal());
                PullCursor.CODEC.encode(request.cursor(), output.writeLong(request.fromMs()));
              },
              input ->
                  new DescribeRequest(
                      Wire.readVarInt(input),
                      Wire.readEnum(input, WORK_CLASSES),
                      input.readLong(),
                      Wire.readEnum(input, DIMENSIONS),
                      input.readLong(),
                      PullCursor.CODEC.decode(input))),
          Codec.of(PullProtocol::writeDescription, PullProtocol::readDescription));

  /** For pages of metadata. */
  static final RpcMethod<PageRequest, PageRequest.Response> SCAN =
      createMethod(
          51, "repair.scan", MessageSafety.REPAIR, PageRequest.CODEC, PageRequest.Response.CODEC);

  static final RpcMethod<FinishRequest, FinishResponse> FINISH =
      createMethod(
          52,
          "repair.finish",
          MessageSafety.REPAIR,
          Codec.of(
              (request, output) -> {
                Wire.writeVarLong(output, request.partitionIndex());
                OverwriteMark mark = request.mark();
                output.writeBoolean(mark != null);
                if (mark != null) {
                  MARK.encode(mark, output);
                }
              },
              input ->
                  new FinishRequest(
                      Wire.readVarInt(input), input.readBoolean() ? MARK.decode(input) : null)),
          Codec.of(
              (response, output) -> {
                STATE.encode(response.state(), output);
                List<Key> keys = response.overwrittenKeys();
                output.writeBoolean(keys != null);
                if (keys != null) {
                  KEYS.encode(keys, output);
                }
              },
              input ->
                  new FinishResponse(
                      STATE.decode(input), input.readBoolean() ? KEYS.decode(input) : null)));

  static final RpcMethod<KeysRequest, LookupResponse> LOOKUP =
      createMethod(
          53,
          "repair.lookup",
          MessageSafety.REPAIR,
          KEYS_REQUEST,
          Codec.of(
              (response, output) -> {
                STATE.encode(response.state(), output);
                METADATA.encode(response.keyStates(), output);
              },
              input -> new LookupResponse(STATE.decode(input), METADATA.decode(input))));

  private static final MessageSafety FETCH_SAFETY =
      new MessageSafety(AddressRule.RECORDED_BOTH, StampRule.EXEMPT);

  /** For pages with values. */
  static final RpcMethod<PageRequest, PageRequest.Response> FETCH =
      createMethod(54, "repair.fetch", FETCH_SAFETY, PageRequest.CODEC, PageRequest.Response.CODEC);

  static final RpcMethod<FetchPartRequest, KeyState> FETCH_PART =
      createMethod(
          55,
          "repair.fetch_part",
          FETCH_SAFETY,
          Codec.of(
              (request, output) -> {
                Wire.writeVarLong(output, request.partitionIndex());
                PartRequest.CODEC.encode(
                    request.part(), output.writeByte(request.workClass().ordinal()));
              },
              input ->
                  new FetchPartRequest(
                      Wire.readVarInt(input),
                      Wire.readEnum(input, WORK_CLASSES),
                      PartRequest.CODEC.decode(input))),
          KeyStateCodec.WITH_LOADED_VALUES);

  /** The methods that fetch values from one kind of source. */
  record FetchMethods(
      RpcMethod<PageRequest, PageRequest.Response> page,
      RpcMethod<FetchPartRequest, KeyState> part) {}

  static final FetchMethods MEMBER_FETCH = new FetchMethods(FETCH, FETCH_PART);

  /** They have their own ids, so that no displaced process answers a fetch from a member. */
  static final FetchMethods DISPLACED_FETCH =
      new FetchMethods(createDisplacedMethod(71, FETCH), createDisplacedMethod(72, FETCH_PART));

  private static final Codec<List<KeyEntry>> DELTAS = Codec.listOf(KeyEntry.VALUES_CODEC);

  /** Answers with the number of omitted deltas. */
  static final RpcMethod<SkippedPage, Integer> MERGE_SKIPPED =
      createMethod(
          73,
          "repair.merge_skipped",
          FETCH_SAFETY,
          Codec.of(
              (page, output) -> {
                Wire.writeVarLong(output, page.partitionIndex());
                DELTAS.encode(page.deltas(), output);
              },
              input -> new SkippedPage(Wire.readVarInt(input), DELTAS.decode(input))),
          Codec.of((count, output) -> Wire.writeVarLong(output, count), Wire::readVarInt));

  private PullProtocol() {}

  /** Returns the scheduler's and the window's cost of moving one key's state. */
  static long computeTransferCost(Key key, KeyState state) {
    return METADATA_COST_BYTES + key.getBytes().length + state.getCostBytes();
  }

  /** Returns the transfer cost that a page reserves for a key of unknown size. */
  static long estimateKeyBytes(boolean includesValues) {
    return includesValues ? 1_280 : 2 * METADATA_COST_BYTES;
  }

  /** Returns 0 for a state without versions. */
  static long getLatestTimestampMs(KeyState state) {
    long latestMs = 0;
    for (Version version : state.versions()) {
      latestMs = Math.max(latestMs, version.timestampMs());
    }
    return latestMs;
  }

  private static <Q, R> RpcMethod<Q, R> createMethod(
      int id,
      String name,
      MessageSafety requestSafety,
      Codec<Q> requestCodec,
      Codec<R> responseCodec) {
    return new RpcMethod<>(
        id,
        name,
        TrafficClass.BACKGROUND,
        requestSafety,
        RESPONSE_SAFETY,
        requestCodec,
        responseCodec);
  }

  private static <Q, R> RpcMethod<Q, R> createDisplacedMethod(int id, RpcMethod<Q, R> method) {
    return new RpcMethod<>(
        id,
        method.name() + "_displaced",
        method.trafficClass(),
        new MessageSafety(AddressRule.ANY, method.requestSafety().stamps()),
        new MessageSafety(AddressRule.ANY_OR_DISPLACED, method.responseSafety().stamps()),
        method.requestCodec(),
        method.responseCodec());
  }

  private static void writeDescription(Description description, ByteBuf output) {
    STATE.encode(description.state(), output);
    PullCursor.CODEC.encode(description.end(), output);
    Wire.writeVarLong(output, description.overwriteSequence());
    Wire.writeVarLong(output, description.keyCount());
    BUCKETS.encode(description.buckets(), output);
    RUNS.encode(description.runs(), output);
    Long oldDigest = description.oldDigest();
    output.writeBoolean(oldDigest != null);
    if (oldDigest != null) {
      output.writeLong(oldDigest);
    }
    output.writeBoolean(description.leaves().length > 0);
    Arrays.stream(description.leaves()).forEach(output::writeLong);
  }

  private static Description readDescription(ByteBuf input) {
    return new Description(
        STATE.decode(input),
        PullCursor.CODEC.decode(input),
        Wire.readVarLong(input),
        Wire.readVarLong(input),
        BUCKETS.decode(input),
        RUNS.decode(input),
        input.readBoolean() ? input.readLong() : null,
        LongStream.generate(input::readLong)
            .limit(input.readBoolean() ? HashTree.LEAF_COUNT : 0)
            .toArray());
  }

  static long computeTimeoutMs(long costBytes) {
    return TIMEOUT_MS + costBytes / MIN_BYTES_PER_MS;
  }
}
