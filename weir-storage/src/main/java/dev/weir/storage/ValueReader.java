package dev.weir.storage;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.io.IoExecutor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads states with their values, each verified against its checksum. Event loop only. */
final class ValueReader {
  /** Splits a large batch over the reader threads. */
  private static final int FRAMES_PER_TASK = 16;

  /** Repair has several pages in flight, so it needs fewer thread handoffs for one. */
  private static final int REPAIR_FRAMES_PER_TASK = 64;

  /** Who reads, which selects the threads. */
  enum Purpose {
    CLIENT,
    RANGE,
    REPAIR,
    SCRUB
  }

  /** The hot frames are on the heap, and take this fraction of the value cache's size. */
  private static final int HOT_FRAME_DIVISOR = 8;

  private final HotFrameCache hotFrames;
  private final StoreResources resources;
  private final KeyIndex index;
  private final DataLossTracker dataLoss;

  ValueReader(StoreResources resources, KeyIndex index, DataLossTracker dataLoss) {
    this.resources = resources;
    this.index = index;
    this.dataLoss = dataLoss;
    long cacheBytes = resources.settings.get(StorageSettings.VALUE_CACHE_MIB) << 20;
    hotFrames =
        new HotFrameCache(
            Math.min(cacheBytes, Runtime.getRuntime().maxMemory()) / HOT_FRAME_DIVISOR);
  }

  /** Reads for a client, and caches the state for the next time. */
  CompletableFuture<List<KeyState>> readForClient(PartitionKey key, long maxValueBytes) {
    List<PartitionKey> keys = List.of(key);
    KeyState known = index.getKnownState(key);
    if (known != null) {
      return loadClientValues(keys, known, maxValueBytes);
    }
    return index
        .loadStates(keys, resources.clientReaders)
        .thenCompose(
            states -> {
              index.cacheLoadedState(key, states.get(0));
              return loadClientValues(keys, states.get(0), maxValueBytes);
            });
  }

  private CompletableFuture<List<KeyState>> loadClientValues(
      List<PartitionKey> keys, KeyState state, long maxValueBytes) {
    return state.getValueBytes() > maxValueBytes
        ? CompletableFuture.completedFuture(List.of(state))
        : loadValues(keys, List.of(state), Purpose.CLIENT);
  }

  CompletableFuture<List<KeyState>> readStates(List<PartitionKey> keys, Purpose purpose) {
    return index
        .loadStates(keys, getReaders(purpose))
        .thenCompose(states -> loadValues(keys, states, purpose));
  }

  /** A value that has moved since its listing needs a lookup, or it would count as expired. */
  CompletableFuture<List<KeyState>> loadListedValues(int partitionIndex, List<KeyEntry> entries) {
    List<PartitionKey> keys = KeyIndex.listPartitionKeys(partitionIndex, entries);
    List<KeyState> states = entries.stream().map(KeyEntry::state).toList();
    return states.stream().anyMatch(index::hasFreedValue)
        ? readStates(keys, Purpose.REPAIR)
        : loadValues(keys, states, Purpose.REPAIR);
  }

  CompletableFuture<List<KeyState>> loadValues(
      List<PartitionKey> keys, List<KeyState> currentStates, Purpose purpose) {
    var states = new ArrayList<KeyState>(keys.size());
    var reads = new ArrayList<FrameRead>(keys.size());
    var diskReads = new ArrayList<FrameRead>();
    for (int i = 0; i < keys.size(); i++) {
      states.add(index.markFreedValues(currentStates.get(i)));
      for (Version version : states.get(i).versions()) {
        if (version.kind() == Version.Kind.VALUE) {
          FrameRead read = readCachedBytes(i, keys.get(i).key(), version, purpose);
          reads.add(read);
          if (read.missingBytes > 0) {
            diskReads.add(read);
          }
        }
      }
    }
    if (diskReads.isEmpty()) {
      return attachValues(keys, states, reads, purpose);
    }
    diskReads.sort(Comparator.comparingLong(FrameRead::getAddress));
    int framesPerTask = purpose == Purpose.REPAIR ? REPAIR_FRAMES_PER_TASK : FRAMES_PER_TASK;
    var tasks = new ArrayList<CompletableFuture<Void>>();
    for (int first = 0; first < diskReads.size(); first += framesPerTask) {
      List<FrameRead> part =
          diskReads.subList(first, Math.min(diskReads.size(), first + framesPerTask));
      tasks.add(
          getValueReaders(purpose)
              .run(() -> FrameRead.readFrames(part, resources.files, resources.format)));
    }
    return Futures.awaitAll(tasks)
        .thenCompose(unused -> attachValues(keys, states, reads, purpose));
  }

  private IoExecutor getReaders(Purpose purpose) {
    return switch (purpose) {
      case CLIENT -> resources.clientReaders;
      case RANGE -> resources.rangeReaders;
      case REPAIR, SCRUB -> resources.backgroundReaders;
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
  private FrameRead readCachedBytes(int keyIndex, Key key, Version version, Purpose purpose) {
    byte[] frame = purpose == Purpose.CLIENT ? hotFrames.findFrame(version.location()) : null;
    int missingBytes = 0;
    if (frame == null) {
      frame = new byte[RecordFormat.getValueFrameBytes(key, version)];
      missingBytes = resources.pages.copyCachedBytes(version.location(), frame);
    }
    var read = new FrameRead(keyIndex, key, version, frame, missingBytes);
    if (missingBytes == 0) {
      read.verifyFrame(resources.format);
    }
    return read;
  }

  private CompletableFuture<List<KeyState>> attachValues(
      List<PartitionKey> keys, List<KeyState> states, List<FrameRead> reads, Purpose purpose) {
    var invalidReads = new ArrayList<FrameRead>();
    for (FrameRead read : reads) {
      long location = read.version.location();
      byte[] value = read.value;
      if (value != null) {
        if (purpose == Purpose.CLIENT && read.missingBytes > 0) {
          hotFrames.recordDiskRead(location, read.frame);
        }
        KeyState state = states.get(read.keyIndex);
        states.set(
            read.keyIndex,
            state.mapVersions(each -> each.location() == location ? each.withValue(value) : each));
      } else {
        invalidReads.add(read);
      }
    }
    if (invalidReads.isEmpty()) {
      return CompletableFuture.completedFuture(states);
    }
    List<PartitionKey> retryKeys =
        invalidReads.stream().map(read -> keys.get(read.keyIndex)).toList();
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
        .thenCompose(unused -> readStates(retryKeys, purpose))
        .thenApply(
            retriedStates -> {
              for (int i = 0; i < retriedStates.size(); i++) {
                states.set(invalidReads.get(i).keyIndex, retriedStates.get(i));
              }
              return states;
            });
  }
}
