package dev.weir.core.replication.pull;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.Rpc;
import dev.weir.core.replication.pull.PageRequest.Response;
import dev.weir.core.replication.pull.PullProtocol.FetchPartRequest;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.Store;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests for pages. It keeps no state per puller, so a puller that hangs holds
 * nothing.
 *
 * <p>Thread ownership: the event loop.
 */
final class PageSource {
  /** Bounds the time of one request, whose steps may find few keys. */
  private static final int MAX_STEP_COUNT = 32;

  /** Bounds the work that is lost when the puller changes its source. */
  private static final int MAX_SCAN_KEY_COUNT = 2_048;

  /** A page ends once it has no room for this many keys of the size that it has had so far. */
  private static final int MIN_STEP_KEY_COUNT = 16;

  /**
   * A step takes several passes of the event loop. A page that ends early has still held all its
   * credits, so a shorter time would limit the rate of a busy source.
   */
  private static final long MAX_FILL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The position of a scan within a list of ranges. */
  private record ScanCursor(int rangeIndex, byte @Nullable [] rangeCursor) {
    static final Codec<ScanCursor> CODEC =
        Codec.of(
            (cursor, output) -> {
              Wire.writeVarLong(output, cursor.rangeIndex);
              RunPage.CURSOR_CODEC.encodeNullable(cursor.rangeCursor, output);
            },
            input ->
                new ScanCursor(Wire.readVarInt(input), RunPage.CURSOR_CODEC.decodeNullable(input)));

    static ScanCursor decode(byte @Nullable [] bytes) {
      try {
        return bytes == null ? new ScanCursor(0, null) : CODEC.fromBytes(bytes);
      } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
        throw new OperationException("malformed scan cursor: " + e.getMessage());
      }
    }
  }

  private final RepairContext context;
  private final Store store;

  PageSource(RepairContext context) {
    this.context = context;
    this.store = context.store();
  }

  void start() {
    Rpc rpc = context.node().rpc();
    rpc.registerQuery(PullProtocol.SCAN, (sender, request) -> readPage(request));
    for (var methods : List.of(PullProtocol.MEMBER_FETCH, PullProtocol.DISPLACED_FETCH)) {
      rpc.registerQuery(methods.page(), (sender, request) -> readPage(request));
      rpc.registerQuery(methods.part(), (sender, request) -> fetchPart(request));
    }
  }

  private CompletableFuture<Response> readPage(PageRequest request) {
    if (request.selection() instanceof PageRequest.RunEntries run) {
      return readRunPage(request, run).thenApply(page -> new Response(page.orElse(null), 0, null));
    }
    return request.selection() instanceof PageRequest.RangeEntries ranges
        ? new Scan(request, ranges).readPage()
        : readKeys(request, ((PageRequest.KeyEntries) request.selection()).keys());
  }

  private CompletableFuture<Optional<RunPage>> readRunPage(
      PageRequest request, PageRequest.RunEntries run) {
    long maxBytes = clampPageBytes(request.maxBytes());
    return submitStep(
        request.workClass(),
        maxBytes,
        () ->
            Futures.toOptional(
                context.loop(),
                store
                    .getRuns()
                    .readPage(
                        request.partitionIndex(),
                        run.runId(),
                        request.cursor(),
                        maxBytes,
                        run.includesValues(),
                        entry -> ScanRange.containsEntry(run.ranges(), entry))
                    .thenApply(this::countSentBytes)),
        page -> page.map(RunPage::getCostBytes).orElse(0L));
  }

  private static long clampPageBytes(long maxBytes) {
    return Math.max(1, Math.min(maxBytes, PullProtocol.MAX_PAGE_BYTES));
  }

  private RunPage countSentBytes(RunPage page) {
    context.counters().bytesSent += page.valueBytes();
    return page;
  }

  private CompletableFuture<RunPage> packPage(List<KeyEntry> entries) {
    return store.getRuns().packPage(entries).thenApply(this::countSentBytes);
  }

  /** Fills one page in steps, each of which takes the event loop for under 1 ms. */
  private final class Scan {
    private final PageRequest request;
    private final PageRequest.RangeEntries selection;
    private final Set<Long> skippedRunIds;
    private final long maxBytes;
    private final long startNanos = context.loop().getNanos();
    private final List<KeyEntry> entries = new ArrayList<>();
    private final Set<Key> listedKeys = new HashSet<>();
    private final List<CompletableFuture<Void>> valueLoads = new ArrayList<>();
    private ScanCursor cursor;
    private @Nullable String readError;
    private long costBytes;
    private int stepCount;

    Scan(PageRequest request, PageRequest.RangeEntries selection) {
      this.request = request;
      this.selection = selection;
      skippedRunIds = Set.copyOf(selection.skippedRunIds());
      maxBytes = clampPageBytes(request.maxBytes());
      cursor = ScanCursor.decode(request.cursor());
    }

    CompletableFuture<Response> readPage() {
      return addKeys()
          .thenCompose(unused -> Futures.awaitAll(valueLoads))
          .thenCompose(unused -> packPage(entries))
          .thenApply(
              page ->
                  new Response(
                      page.withNextCursor(hasEnded() ? null : ScanCursor.CODEC.toBytes(cursor)),
                      0,
                      readError));
    }

    private boolean hasEnded() {
      return cursor.rangeIndex() >= selection.difference().scanRanges().size();
    }

    /** A slow step ends the page, so that the steps of a slow disk do not add up to a timeout. */
    private CompletableFuture<Void> addKeys() {
      long keyBytes =
          listedKeys.isEmpty()
              ? PullProtocol.estimateKeyBytes(selection.includesValues())
              : costBytes / listedKeys.size();
      long keyLimit = Math.min(ScanRange.MAX_PAGE_KEY_COUNT, (maxBytes - costBytes) / keyBytes);
      boolean isFull =
          keyLimit < MIN_STEP_KEY_COUNT
              || listedKeys.size() >= MAX_SCAN_KEY_COUNT
              || stepCount == MAX_STEP_COUNT
              || context.loop().getNanos() - startNanos > MAX_FILL_NANOS;
      if (hasEnded() || (stepCount > 0 && isFull)) {
        return CompletableFuture.completedFuture(null);
      }
      stepCount++;
      int stepKeyCount = (int) Math.max(MIN_STEP_KEY_COUNT, keyLimit);
      return submitStep(
              request.workClass(),
              stepKeyCount * PullProtocol.METADATA_COST_BYTES,
              () -> listKeys(stepKeyCount),
              listed -> listed.size() * PullProtocol.METADATA_COST_BYTES)
          .thenAccept(this::addEntries)
          .thenCompose(unused -> addKeys());
    }

    private CompletableFuture<List<KeyEntry>> listKeys(int keyLimit) {
      int rangeIndex = cursor.rangeIndex();
      return selection
          .difference()
          .scanRanges()
          .get(rangeIndex)
          .scanPage(store, request.partitionIndex(), cursor.rangeCursor(), keyLimit, skippedRunIds)
          .thenApply(
              page -> {
                cursor =
                    new ScanCursor(
                        rangeIndex + (page.nextCursor() == null ? 1 : 0), page.nextCursor());
                readError = readError == null ? page.readError() : readError;
                return page.entries();
              });
    }

    /** The values load while the next keys are listed. */
    private void addEntries(List<KeyEntry> listed) {
      List<KeyEntry> selected = new ArrayList<>();
      long valueBytes = 0;
      for (KeyEntry entry : listed) {
        KeyState state = entry.state();
        // A scan by time lists a key again for each checkpoint that has changed it.
        if (!selection.difference().mayInclude(entry) || !listedKeys.add(entry.key())) {
          continue;
        }
        costBytes += PullProtocol.computeTransferCost(entry.key(), state) - state.getValueBytes();
        if (!state.isLoaded()
            && costBytes + state.getValueBytes() <= maxBytes
            && ScanRange.containsEntry(selection.valueRanges(), entry)) {
          costBytes += state.getValueBytes();
          valueBytes += state.getValueBytes();
          selected.add(entry);
        } else {
          entries.add(entry);
        }
      }
      if (!selected.isEmpty()) {
        CompletableFuture<Void> load = addValues(selected, valueBytes);
        valueLoads.add(load);
        Futures.detachFuture(context.loop(), load);
      }
    }

    /** An entry whose value is unreadable goes without it, and the puller's fetch reports that. */
    private CompletableFuture<Void> addValues(List<KeyEntry> selected, long valueBytes) {
      List<Key> keys = EntryFetcher.listKeys(selected);
      return submitStep(
              request.workClass(),
              valueBytes,
              () ->
                  store.loadValues(
                      request.partitionIndex(),
                      selected,
                      states -> selectPrefix(keys, states, maxBytes)))
          .exceptionallyCompose(
              failure ->
                  StoreException.isUnreadableBlock(failure)
                      ? CompletableFuture.completedFuture(List.of())
                      : CompletableFuture.failedFuture(failure))
          .thenAccept(
              states -> {
                entries.addAll(KeyEntry.listEntries(keys, states));
                entries.addAll(selected.subList(states.size(), selected.size()));
              });
    }
  }

  private CompletableFuture<Response> readKeys(PageRequest request, List<Key> keys) {
    UnaryOperator<List<KeyState>> selector =
        states -> {
          List<KeyState> prefix = selectPrefix(keys, states, request.maxBytes());
          return prefix.isEmpty() && states.get(0).getValueBytes() <= ValueBudget.MAX_PART_BYTES
              ? states.subList(0, 1)
              : prefix;
        };
    return submitStep(
            request.workClass(),
            request.maxBytes(),
            () -> store.readStates(request.partitionIndex(), keys, selector))
        .thenCompose(
            states ->
                packPage(
                        KeyEntry.listEntries(keys, states).stream()
                            .filter(entry -> !entry.state().isEmpty())
                            .toList())
                    .thenApply(page -> new Response(page, states.size(), null)));
  }

  /** Returns the states that fit {@code maxCostBytes}. They may have grown since their listing. */
  private static List<KeyState> selectPrefix(
      List<Key> keys, List<KeyState> states, long maxCostBytes) {
    long remainingBytes = Math.min(maxCostBytes, ValueBudget.MAX_PART_BYTES);
    for (int i = 0; i < states.size(); i++) {
      remainingBytes -= PullProtocol.computeTransferCost(keys.get(i), states.get(i));
      if (remainingBytes < 0) {
        return states.subList(0, i);
      }
    }
    return states;
  }

  private CompletableFuture<KeyState> fetchPart(FetchPartRequest request) {
    return submitStep(
            request.workClass(),
            ValueBudget.MAX_PART_BYTES,
            () -> store.readPart(request.partitionIndex(), request.part()))
        .thenApply(
            part -> {
              context.counters().bytesSent += part.getValueBytes();
              return part;
            });
  }

  private <T> CompletableFuture<T> submitStep(
      WorkClass workClass, long costBytes, Supplier<CompletableFuture<T>> step) {
    return submitStep(workClass, costBytes, step, result -> costBytes);
  }

  /** Drops a step that is still queued when its caller has timed out. */
  private <T> CompletableFuture<T> submitStep(
      WorkClass workClass,
      long maxCostBytes,
      Supplier<CompletableFuture<T>> step,
      ToLongFunction<T> costBytes) {
    return context
        .scheduler()
        .submitWithTimeout(
            workClass, maxCostBytes, PullProtocol.computeTimeoutMs(maxCostBytes), step)
        .thenApply(
            result -> {
              context
                  .scheduler()
                  .refundBytes(workClass, maxCostBytes, costBytes.applyAsLong(result));
              return result;
            });
  }
}
