package dev.weir.storage.read;

import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.ProcessShare;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.store.ValueBudget.Reservation;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.io.IoExecutor;
import dev.weir.storage.run.RunLocations;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.FrameRead;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.LogDictionaries;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.StorageSettings;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads states with their values, each verified against its checksum.
 *
 * <p>Invariant: a frame is allocated only under the caller's reservation. Event loop only.
 */
public final class ValueReader {
  /** Splits a large batch over the reader threads. */
  private static final int FRAMES_PER_TASK = 16;

  /** Repair has several pages in flight, so it needs fewer thread handoffs for one. */
  private static final int REPAIR_FRAMES_PER_TASK = 64;

  /** Who reads, which selects the threads. */
  public enum Purpose {
    CLIENT,
    RANGE,
    REPAIR,
    SCRUB
  }

  /** The hot frames are on the heap, and take this fraction of the value cache's size. */
  private static final int HOT_FRAME_DIVISOR = 8;

  private final HotFrameCache hotFrames;
  private final LogDictionaries.Source cachedDictionaries;
  private final StoreResources resources;
  private final KeyIndex index;
  private final LargeStateReads largeStateReads;
  private final DataLossTracker dataLoss;
  private final UnreadableValues unreadableValues;
  private final Supplier<ExpiryTime> expiryTime;

  public ValueReader(
      StoreResources resources,
      KeyIndex index,
      DataLossTracker dataLoss,
      UnreadableValues unreadableValues,
      Supplier<ExpiryTime> expiryTime) {
    this.unreadableValues = unreadableValues;
    this.expiryTime = expiryTime;
    this.resources = resources;
    this.index = index;
    this.largeStateReads = new LargeStateReads(resources.loop);
    this.dataLoss = dataLoss;
    cachedDictionaries = resources.dictionaries.createMemorySource(resources.pages);
    long cacheBytes = resources.settings.get(StorageSettings.VALUE_CACHE_MIB) << 20;
    hotFrames =
        new HotFrameCache(Math.min(cacheBytes, ProcessShare.getHeapBytes()) / HOT_FRAME_DIVISOR);
  }

  /** Reads for a client, and caches the state for the next time. */
  CompletableFuture<List<KeyState>> readForClient(
      PartitionKey key,
      long maxValueBytes,
      Predicate<Version> isSelected,
      Reservation reservation) {
    return readClientState(
        key,
        /* isDeferred= */ false,
        state -> loadClientValues(key, state, maxValueBytes, isSelected, reservation));
  }

  /** Calls {@code valueLoader} with a state that is current at that time. */
  private CompletableFuture<List<KeyState>> readClientState(
      PartitionKey key,
      boolean isDeferred,
      Function<KeyState, CompletableFuture<List<KeyState>>> valueLoader) {
    if (!isDeferred && largeStateReads.isLarge(key)) {
      return largeStateReads.deferRead(
          () -> readClientState(key, /* isDeferred= */ true, valueLoader));
    }
    Function<KeyState, CompletableFuture<List<KeyState>>> stateHandler =
        state -> {
          largeStateReads.recordState(key, state);
          return !isDeferred && largeStateReads.isLarge(key)
              ? readClientState(key, /* isDeferred= */ false, valueLoader)
              : valueLoader.apply(state);
        };
    KeyState known = index.getKnownState(key);
    if (known != null) {
      return stateHandler.apply(known);
    }
    return index
        .loadStates(List.of(key), resources.clientReaders)
        .thenCompose(
            states -> {
              index.cacheLoadedState(key, states.get(0));
              return stateHandler.apply(states.get(0));
            });
  }

  private CompletableFuture<List<KeyState>> loadClientValues(
      PartitionKey key,
      KeyState current,
      long maxValueBytes,
      Predicate<Version> isSelected,
      Reservation reservation) {
    List<KeyState> states = List.of(markExpiredValues(current));
    return states.get(0).getValueBytes(isSelected) > maxValueBytes
        ? CompletableFuture.completedFuture(states)
        : loadValues(List.of(key), states, isSelected, Purpose.CLIENT, reservation)
            .thenCompose(
                loaded ->
                    loaded
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(
                            () -> readForClient(key, maxValueBytes, isSelected, reservation)));
  }

  public CompletableFuture<List<KeyState>> readStates(
      List<PartitionKey> keys,
      UnaryOperator<List<KeyState>> selector,
      Purpose purpose,
      Reservation reservation) {
    return index
        .loadStates(keys, getReaders(purpose))
        .thenCompose(states -> loadSelectedStates(keys, states, selector, purpose, reservation));
  }

  /** A value that has moved since its listing needs a lookup, or it would count as expired. */
  CompletableFuture<List<KeyState>> loadListedValues(
      int partitionIndex,
      List<KeyEntry> entries,
      UnaryOperator<List<KeyState>> selector,
      Reservation reservation) {
    List<PartitionKey> keys = KeyIndex.listPartitionKeys(partitionIndex, entries);
    List<KeyState> states = entries.stream().map(KeyEntry::state).toList();
    return states.stream().anyMatch(index::hasFreedValue)
        ? readStates(keys, selector, Purpose.REPAIR, reservation)
        : loadSelectedStates(keys, states, selector, Purpose.REPAIR, reservation);
  }

  private CompletableFuture<List<KeyState>> loadSelectedStates(
      List<PartitionKey> keys,
      List<KeyState> states,
      UnaryOperator<List<KeyState>> selector,
      Purpose purpose,
      Reservation reservation) {
    List<KeyState> selected = selector.apply(states.stream().map(this::markExpiredValues).toList());
    return loadValues(keys, selected, version -> true, purpose, reservation)
        .thenCompose(
            loaded ->
                loaded
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> readStates(keys, selector, purpose, reservation)));
  }

  public KeyState markExpiredValues(KeyState state) {
    return expiryTime
        .get()
        .dropExpiredValues(index.markFreedValues(state), index::getStoredUptimeMs);
  }

  /**
   * Loads the values that {@code isSelected} accepts. The result is empty if one has moved or was
   * corrupt: the caller must then select again, because the states may have grown.
   *
   * @param currentStates those of a prefix of {@code keys}, after {@link #markExpiredValues}
   */
  CompletableFuture<Optional<List<KeyState>>> loadValues(
      List<PartitionKey> keys,
      List<KeyState> currentStates,
      Predicate<Version> isSelected,
      Purpose purpose,
      Reservation reservation) {
    var states = new ArrayList<>(currentStates);
    var reads = new ArrayList<FrameRead>(states.size());
    long heapBytes = 0;
    for (int i = 0; i < states.size(); i++) {
      KeyState state = states.get(i);
      heapBytes += state.getCostBytes() - state.getValueBytes();
      for (Version version : state.versions()) {
        if (version.kind() == Version.Kind.VALUE && isSelected.test(version)) {
          reads.add(new FrameRead(i, keys.get(i), version));
          heapBytes += RecordFormat.getValueFrameBytes(keys.get(i).key(), version);
        }
      }
    }
    // A frame for the hot frame cache stays on the heap beside the copy of its value.
    boolean retainsFrames = purpose == Purpose.CLIENT && heapBytes <= ValueBudget.MAX_PART_BYTES;
    reservation.release();
    if (!reads.isEmpty() && !reservation.tryAddBytes(retainsFrames ? 2 * heapBytes : heapBytes)) {
      return CompletableFuture.failedFuture(
          new StoreException("the node has no memory for loading valueBytes=" + heapBytes));
    }
    if (purpose == Purpose.CLIENT && !retainsFrames) {
      Iterator<FrameRead> remaining = reads.iterator();
      return Futures.repeatUntilDone(
              resources.loop, () -> CompletableFuture.completedFuture(readCachedPart(remaining)))
          .thenCompose(unused -> readMissingBytes(keys, states, reads, purpose));
    }
    for (FrameRead read : reads) {
      readCachedBytes(read, retainsFrames);
    }
    return readMissingBytes(keys, states, reads, purpose);
  }

  /** Bounds what one task of the event loop copies. Returns whether no read remains. */
  private boolean readCachedPart(Iterator<FrameRead> remaining) {
    for (long valueBytes = 0; valueBytes < ValueBudget.MAX_PART_BYTES && remaining.hasNext(); ) {
      FrameRead read = remaining.next();
      readCachedBytes(read, /* retainsFrame= */ false);
      valueBytes += read.version.valueLength();
    }
    return !remaining.hasNext();
  }

  private CompletableFuture<Optional<List<KeyState>>> readMissingBytes(
      List<PartitionKey> keys, List<KeyState> states, List<FrameRead> reads, Purpose purpose) {
    var diskReads = new ArrayList<FrameRead>();
    var runReads = new ArrayList<FrameRead>();
    for (FrameRead read : reads) {
      if (read.sortedRun != null) {
        runReads.add(read);
      } else if (read.needsDisk()) {
        diskReads.add(read);
      }
    }
    if (diskReads.isEmpty() && runReads.isEmpty()) {
      return attachValues(keys, states, reads);
    }
    diskReads.sort(Comparator.comparingLong(FrameRead::getAddress));
    int framesPerTask = purpose == Purpose.REPAIR ? REPAIR_FRAMES_PER_TASK : FRAMES_PER_TASK;
    var tasks = new ArrayList<CompletableFuture<Void>>();
    for (int first = 0; first < diskReads.size(); first += framesPerTask) {
      List<FrameRead> part =
          diskReads.subList(first, Math.min(diskReads.size(), first + framesPerTask));
      tasks.add(
          submitReads(
              part,
              states,
              purpose,
              () ->
                  FrameRead.readFrames(
                      part, resources.files, resources.format, resources.diskDictionaries)));
    }
    for (List<FrameRead> part : splitRunReads(runReads, framesPerTask)) {
      tasks.add(
          submitReads(
              part,
              states,
              purpose,
              () -> FrameRead.readRunValues(part, resources.storedStates.runs().getBlocks())));
    }
    return Futures.awaitAll(tasks).thenCompose(unused -> attachValues(keys, states, reads));
  }

  /** A read that times out in the queue does not make its values unreadable. */
  private CompletableFuture<Void> submitReads(
      List<FrameRead> reads, List<KeyState> states, Purpose purpose, IoExecutor.IoAction action) {
    return getValueReaders(purpose)
        .run(
            () -> {
              try {
                action.run();
              } catch (IOException e) {
                resources.mailbox.post(() -> unreadableValues.addValues(reads, states));
                throw e;
              }
            });
  }

  /** Keeps the values of a run in one segment together, so that each block is read once. */
  private static List<List<FrameRead>> splitRunReads(List<FrameRead> reads, int minCount) {
    reads.sort(Comparator.comparingLong(FrameRead::getAddress));
    var parts = new ArrayList<List<FrameRead>>();
    for (int first = 0, end = 1; end <= reads.size(); end++) {
      if (end == reads.size()
          || (end - first >= minCount
              && !RunLocations.isSameShare(
                  reads.get(end - 1).getAddress(), reads.get(end).getAddress()))) {
        parts.add(reads.subList(first, end));
        first = end;
      }
    }
    return parts;
  }

  private IoExecutor getReaders(Purpose purpose) {
    return switch (purpose) {
      case CLIENT -> resources.clientReaders;
      case RANGE -> resources.rangeReaders;
      case REPAIR -> resources.pageThreads;
      case SCRUB -> resources.backgroundReaders;
    };
  }

  private IoExecutor getValueReaders(Purpose purpose) {
    return switch (purpose) {
      case CLIENT -> resources.clientValueReaders;
      case REPAIR -> resources.repairReaders;
      case RANGE, SCRUB -> getReaders(purpose);
    };
  }

  /** Copies what the caches hold, and verifies the frame if that is all of it. */
  private void readCachedBytes(FrameRead read, boolean retainsFrame) {
    read.retainsFrame = retainsFrame;
    byte[] hotFrame = retainsFrame ? hotFrames.findFrame(read.getAddress()) : null;
    if (RunLocations.isInRun(read.version)) {
      StoredRun stored = resources.runs.findRun(RunLocations.getRunId(read.getAddress()));
      read.value = hotFrame != null ? hotFrame : findFlushedValue(read);
      read.sortedRun = read.value != null || stored == null ? null : stored.run;
      read.missingBytes = read.sortedRun == null ? 0 : read.version.valueLength();
      return;
    }
    if (hotFrame != null) {
      read.frame = hotFrame;
    } else {
      read.copyCachedBytes(resources.pages, read.getAddress());
    }
    if (read.missingBytes == 0) {
      read.verifyCachedFrame(resources.format, read.getAddress(), cachedDictionaries);
    }
  }

  /** Returns a run's value if the page from which it was flushed is still cached. */
  private byte @Nullable [] findFlushedValue(FrameRead read) {
    long address = index.cache.findFlushedAddress(read.owner, read.getAddress());
    if (address == 0 || !resources.pages.hasPage(address)) {
      return null;
    }

    var logRead = new FrameRead(read.keyIndex, read.owner, read.version);
    logRead.copyCachedBytes(resources.pages, address);
    if (logRead.missingBytes == 0) {
      logRead.verifyCachedFrame(resources.format, address, cachedDictionaries);
    }
    return logRead.value;
  }

  private CompletableFuture<Optional<List<KeyState>>> attachValues(
      List<PartitionKey> keys, List<KeyState> states, List<FrameRead> reads) {
    var invalidReads = new ArrayList<FrameRead>();
    var valuesByLocation = new Long2ObjectOpenHashMap<byte[]>(reads.size());
    for (FrameRead read : reads) {
      if (read.value == null) {
        invalidReads.add(read);
        continue;
      }
      valuesByLocation.put(read.getAddress(), read.value);
      if (read.retainsFrame && read.missingBytes > 0) {
        hotFrames.recordDiskRead(read.getAddress(), read.frame);
      }
    }
    if (invalidReads.isEmpty()) {
      states.replaceAll(
          state ->
              state.mapVersions(
                  version -> {
                    byte[] value = valuesByLocation.get(version.location());
                    return value == null ? version : version.withValue(value);
                  }));
      return CompletableFuture.completedFuture(Optional.of(states));
    }
    List<PartitionKey> retryKeys =
        invalidReads.stream().map(read -> keys.get(read.keyIndex)).toList();
    retryKeys.forEach(index.cache::forgetRunLocation); // Only a lookup reports a corrupt key block.
    return index
        .visitStates(
            retryKeys,
            (i, current) -> {
              // A value that has moved or expired meanwhile is not corrupt.
              long location = invalidReads.get(i).version.location();
              Version corrupt = KeyIndex.findVersionAt(index.markFreedValues(current), location);
              if (corrupt != null) {
                dataLoss.dropVersion(retryKeys.get(i), current, corrupt);
              }
            })
        .handle(
            (unused, failure) -> {
              if (failure != null) { // Unlike the read itself, this step changes the index.
                throw resources.translateFailure(failure);
              }
              return Optional.empty();
            });
  }
}
