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
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.ScanPage;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The requests with which one node pulls a partition's data from another. */
final class PullProtocol {
  static final long TIMEOUT_MS = 10_000;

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
   * Holds either {@code buckets} or {@code leaves}; the other is empty.
   *
   * @param oldDigest with buckets: {@link HashTree#computeDigestBefore} the higher watermark, or
   *     null if it has gained nothing after the cursor
   */
  record Description(
      SourceState state,
      PullCursor end,
      long overwriteSequence,
      long keyCount,
      List<BucketDigest> buckets,
      @Nullable Long oldDigest,
      long[] leaves) {
    OverwriteMark getMark() {
      return new OverwriteMark(end.treeId(), overwriteSequence);
    }
  }

  /**
   * Asks for a page of metadata. The entries whose versions are all stamped before {@code
   * valuesBeforeMs} come with their values, as long as their transfer cost fits {@code
   * valueCostBytes}.
   */
  record ScanRequest(
      int partitionIndex,
      WorkClass workClass,
      ScanRange range,
      byte @Nullable [] cursor,
      long valuesBeforeMs,
      long valueCostBytes,
      Set<Long> skippedRunIds) {}

  /** {@code buckets} are all those of the source's tree, also below its watermark. */
  record RunListing(List<RunSummary> runs, List<BucketDigest> buckets) {}

  record RunPageRequest(
      int partitionIndex,
      WorkClass workClass,
      long runId,
      byte @Nullable [] cursor,
      long maxBytes) {}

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

  static final long MAX_RUN_PAGE_BYTES = 1 << 20;

  /** Added to a scan's dimension. Runs are pulled only once every member is upgraded. */
  private static final int SKIPPED_RUNS_FLAG = 2;

  private static final Codec<List<Long>> RUN_IDS =
      Codec.listOf(Codec.of((id, output) -> Wire.writeVarLong(output, id), Wire::readVarLong));
  private static final Codec<List<RunSummary>> RUNS = Codec.listOf(RunSummary.CODEC);
  private static final Codec<List<KeyEntry>> RUN_ENTRIES = Codec.listOf(KeyEntry.METADATA_CODEC);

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
  private static final Codec<List<KeyEntry>> ENTRIES =
      Codec.listOf(
          Codec.of(
              (entry, output) -> {
                boolean isLoaded = entry.state().isLoaded();
                getEntryCodec(isLoaded).encode(entry, output.writeBoolean(isLoaded));
              },
              input -> getEntryCodec(input.readBoolean()).decode(input)));
  private static final Codec<List<KeyState>> METADATA = Codec.listOf(KeyStateCodec.METADATA);

  private static final Codec<List<KeyState>> VALUES = Codec.listOf(KeyStateCodec.WITH_VALUES);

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

  static final RpcMethod<ScanRequest, ScanPage> SCAN =
      createMethod(
          51,
          "repair.scan",
          MessageSafety.REPAIR,
          Codec.of(PullProtocol::writeScanRequest, PullProtocol::readScanRequest),
          Codec.of(
              (page, output) -> {
                ENTRIES.encode(page.entries(), output);
                writeCursor(page.nextCursor(), output);
                output.writeBoolean(page.readError() != null);
                if (page.readError() != null) {
                  Wire.writeString(output, page.readError());
                }
              },
              input ->
                  new ScanPage(
                      ENTRIES.decode(input),
                      readCursor(input),
                      input.readBoolean() ? Wire.readString(input) : null)));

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

  /**
   * Answers with the states of a prefix of the keys: at most the cost, or else the first state. The
   * prefix is empty if that state needs {@link #FETCH_PART}.
   */
  /** The source must learn of a hidden pause before it sends a value that it stamped after it. */
  private static final MessageSafety FETCH_SAFETY =
      new MessageSafety(AddressRule.RECORDED_BOTH, StampRule.EXEMPT);

  static final RpcMethod<KeysRequest, List<KeyState>> FETCH =
      createMethod(54, "repair.fetch", FETCH_SAFETY, KEYS_REQUEST, VALUES);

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
      RpcMethod<KeysRequest, List<KeyState>> keys, RpcMethod<FetchPartRequest, KeyState> part) {}

  static final FetchMethods MEMBER_FETCH = new FetchMethods(FETCH, FETCH_PART);

  /** They have their own ids, so that no displaced process answers a fetch from a member. */
  static final FetchMethods DISPLACED_FETCH =
      new FetchMethods(createDisplacedMethod(71, FETCH), createDisplacedMethod(72, FETCH_PART));

  /** Takes the partition index. */
  static final RpcMethod<Integer, RunListing> LIST_RUNS =
      createMethod(
          58,
          "repair.list_runs",
          MessageSafety.REPAIR,
          Codec.of(
              (partitionIndex, output) -> Wire.writeVarLong(output, partitionIndex),
              Wire::readVarInt),
          Codec.of(
              (listing, output) -> {
                RUNS.encode(listing.runs(), output);
                BUCKETS.encode(listing.buckets(), output);
              },
              input -> new RunListing(RUNS.decode(input), BUCKETS.decode(input))));

  /** Answers with no page if the source no longer has the run, or cannot read it. */
  static final RpcMethod<RunPageRequest, Optional<RunPage>> FETCH_RUN_PAGE =
      createMethod(
          59,
          "repair.fetch_run_page",
          FETCH_SAFETY,
          Codec.of(
              (request, output) -> {
                Wire.writeVarLong(output, request.partitionIndex());
                Wire.writeVarLong(output, request.workClass().ordinal());
                Wire.writeVarLong(output, request.runId());
                writeCursor(request.cursor(), output);
                Wire.writeVarLong(output, request.maxBytes());
              },
              input ->
                  new RunPageRequest(
                      Wire.readVarInt(input),
                      Wire.readEnum(input, WORK_CLASSES),
                      Wire.readVarLong(input),
                      readCursor(input),
                      Wire.readVarLong(input))),
          Codec.of(
              (response, output) -> {
                output.writeBoolean(response.isPresent());
                response.ifPresent(page -> writeRunPage(page, output));
              },
              input -> input.readBoolean() ? Optional.of(readRunPage(input)) : Optional.empty()));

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

  /** Returns 0 for a state without versions. */
  static long getLatestTimestampMs(KeyState state) {
    long latestMs = 0;
    for (Version version : state.versions()) {
      latestMs = Math.max(latestMs, version.timestampMs());
    }
    return latestMs;
  }

  private static Codec<KeyEntry> getEntryCodec(boolean isLoaded) {
    return isLoaded ? KeyEntry.VALUES_CODEC : KeyEntry.METADATA_CODEC;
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

  private static void writeScanRequest(ScanRequest request, ByteBuf output) {
    Wire.writeVarLong(output, request.partitionIndex());
    Wire.writeVarLong(output, request.workClass().ordinal());
    boolean skipsRuns = !request.skippedRunIds().isEmpty();
    Wire.writeVarLong(
        output, request.range().dimension().ordinal() | (skipsRuns ? SKIPPED_RUNS_FLAG : 0));
    output.writeLong(request.range().first()).writeLong(request.range().last());
    Wire.writeVarLong(output, request.range().expectedKeyCount());
    writeCursor(request.cursor(), output);
    Wire.writeVarLong(output, request.valuesBeforeMs());
    Wire.writeVarLong(output, request.valueCostBytes());
    if (skipsRuns) {
      RUN_IDS.encode(request.skippedRunIds().stream().sorted().toList(), output);
    }
  }

  private static ScanRequest readScanRequest(ByteBuf input) {
    int partitionIndex = Wire.readVarInt(input);
    WorkClass workClass = Wire.readEnum(input, WORK_CLASSES);
    int flags = Wire.readVarInt(input);
    return new ScanRequest(
        partitionIndex,
        workClass,
        new ScanRange(
            DIMENSIONS[Objects.checkIndex(flags & ~SKIPPED_RUNS_FLAG, DIMENSIONS.length)],
            input.readLong(),
            input.readLong(),
            Wire.readVarLong(input)),
        readCursor(input),
        Wire.readVarLong(input),
        Wire.readVarLong(input),
        (flags & SKIPPED_RUNS_FLAG) == 0 ? Set.of() : Set.copyOf(RUN_IDS.decode(input)));
  }

  private static void writeRunPage(RunPage page, ByteBuf output) {
    RUN_ENTRIES.encode(page.entries(), output);
    Wire.writeBytes(output, page.values());
    writeCursor(page.nextCursor(), output);
  }

  private static RunPage readRunPage(ByteBuf input) {
    return new RunPage(RUN_ENTRIES.decode(input), Wire.readBytes(input), readCursor(input));
  }

  private static void writeCursor(byte @Nullable [] cursor, ByteBuf output) {
    output.writeBoolean(cursor != null);
    if (cursor != null) {
      Wire.writeBytes(output, cursor);
    }
  }

  private static byte @Nullable [] readCursor(ByteBuf input) {
    return input.readBoolean() ? Wire.readBytes(input) : null;
  }

  private static void writeDescription(Description description, ByteBuf output) {
    STATE.encode(description.state(), output);
    PullCursor.CODEC.encode(description.end(), output);
    Wire.writeVarLong(output, description.overwriteSequence());
    Wire.writeVarLong(output, description.keyCount());
    BUCKETS.encode(description.buckets(), output);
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
        input.readBoolean() ? input.readLong() : null,
        LongStream.generate(input::readLong)
            .limit(input.readBoolean() ? HashTree.LEAF_COUNT : 0)
            .toArray());
  }
}
