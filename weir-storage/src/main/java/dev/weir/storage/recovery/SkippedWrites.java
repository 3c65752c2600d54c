package dev.weir.storage.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.weir.core.codec.Codec;
import dev.weir.core.migration.Format1Conversion;
import dev.weir.core.migration.Format1Settings;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.SkippedWriteSink;
import dev.weir.core.version.KeyState;
import dev.weir.storage.io.ChecksummedFile;
import dev.weir.storage.io.DurableFiles;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentFiles;
import dev.weir.storage.recovery.SkippedWriteReader.Write;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StoreResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retains the segments of the writes that a replay has dropped because of unreadable blocks. Each
 * later process passes those that have become readable to a {@link SkippedWriteSink}.
 *
 * <p>Invariant: a retained segment is a hard link that no checkpoint lists, so no operation of the
 * store waits for it, and a failure to read it fails no start. The link is deleted only once the
 * sink has merged all its writes: an omitted one may be a last copy. Used by the opening thread,
 * and then by the event loop.
 */
public final class SkippedWrites {
  private static final Logger LOG = LoggerFactory.getLogger(SkippedWrites.class);
  private static final String RECORD_SUFFIX = ".record";

  /**
   * What one replay has dropped.
   *
   * @param segmentIds the links that it needs
   * @param blockAddresses the unreadable blocks
   * @param deltaAddresses readable deltas whose values the replay did not find
   * @param refusedAddresses refused deltas, whose refusal may be in a segment that is not retained
   * @param runs each an encoded {@link StoredRun}, in which only the dropped entries are live
   */
  record SkipRecord(
      Set<Integer> segmentIds,
      List<Long> blockAddresses,
      List<Long> deltaAddresses,
      List<Long> refusedAddresses,
      List<byte[]> runs) {
    static final Codec<SkipRecord> CODEC = Codec.json(SkipRecord.class);

    static SkipRecord readFile(Path file) throws IOException {
      return CODEC.fromBytes(ChecksummedFile.readContent(file));
    }
  }

  private final StoreResources resources;
  private final KeyIndex index;
  private final Path directory;
  private final List<Path> earlierRecordFiles = new ArrayList<>();
  private final List<Long> droppedDeltaAddresses = new ArrayList<>();
  private final List<StoredRun> droppedRuns = new ArrayList<>();

  /** Includes the record of this start, and one for a directory that cannot be listed. */
  private int recordCount;

  /** Blocks. Keeps new segments from reusing the ids of retained ones. */
  SkippedWrites(StoreResources resources, KeyIndex index) {
    this.resources = resources;
    this.index = index;
    directory = resources.files.getRetainedDirectory();
    if (Files.notExists(directory)) {
      return;
    }
    try {
      earlierRecordFiles.addAll(listRecordFiles());
      recordCount = earlierRecordFiles.size();
      for (int segmentId : listRetainedIds()) {
        if (Addresses.isRunSegment(segmentId)) {
          resources.runs.skipSegmentId(segmentId);
        } else if (!Addresses.isLogSegment(segmentId)) {
          index.valueLog.skipSegmentId(segmentId);
        }
      }
    } catch (IOException e) {
      LOG.warn("cannot list {}: {}", directory, e.toString());
      recordCount++;
    }
  }

  public boolean hasRecords() {
    return recordCount > 0;
  }

  private List<Path> listRecordFiles() throws IOException {
    return DurableFiles.listFiles(directory).stream()
        .filter(file -> file.toString().endsWith(RECORD_SUFFIX))
        .toList();
  }

  private List<Integer> listRetainedIds() throws IOException {
    try (SegmentFiles retained = resources.files.openRetainedSegments()) {
      return retained.getInitialSegmentIds();
    }
  }

  /** Records that the replay has dropped values of the delta at {@code address}. */
  void addDelta(long address) {
    droppedDeltaAddresses.add(address);
  }

  /**
   * Records that the replay will drop the entries from {@code firstIndex} to {@code endIndex},
   * exclusive.
   */
  void addRunEntries(StoredRun stored, int firstIndex, int endIndex) {
    StoredRun copy = StoredRun.decode(stored.encode());
    IntStream.range(0, firstIndex).forEach(copy::markDead);
    IntStream.range(endIndex, copy.getLayout().entryCount()).forEach(copy::markDead);
    droppedRuns.add(copy);
  }

  /**
   * Blocks. Retains the segments of all that the replay has dropped.
   *
   * @param extendedSegmentIds the segments of values and runs that a skipped log record can refer
   *     to
   */
  void retainSegments(Collection<Integer> extendedSegmentIds, RefusalScan refusals) {
    List<Long> blockAddresses = resources.files.listSkippedBlocks();
    var segmentIds = new TreeSet<Integer>();
    Stream.concat(blockAddresses.stream(), droppedDeltaAddresses.stream())
        .forEach(address -> segmentIds.add(Addresses.getSegmentId(address)));
    if (segmentIds.stream().anyMatch(Addresses::isLogSegment)) {
      segmentIds.addAll(extendedSegmentIds);
    }
    for (StoredRun stored : droppedRuns) {
      stored.getLayout().listShares().forEach(share -> segmentIds.add(share.segmentId()));
    }
    segmentIds.retainAll(Set.copyOf(resources.files.getInitialSegmentIds()));
    byte[] content =
        SkipRecord.CODEC.toBytes(
            new SkipRecord(
                segmentIds,
                blockAddresses,
                droppedDeltaAddresses,
                refusals.listRefusedAddresses(segmentIds),
                droppedRuns.stream().map(StoredRun::encode).toList()));
    Path file = directory.resolve(UUID.randomUUID() + RECORD_SUFFIX);
    try {
      resources.reserve.callWithSpace(
          () -> {
            for (int segmentId : segmentIds) {
              resources.files.retainSegment(segmentId);
            }
            ChecksummedFile.replaceContent(file, content);
            return file;
          });
      recordCount++;
      LOG.error(
          "skipped blockCount={} unreadable blocks; a later start merges their writes from"
              + " segmentIds={} in {} if it can read them",
          blockAddresses.size(),
          segmentIds,
          directory);
    } catch (IOException e) {
      LOG.error("cannot retain the skipped writes of segmentIds={}: {}", segmentIds, e.toString());
    }
  }

  /** Passes the readable writes that earlier replays have dropped to {@code sink}. */
  public CompletableFuture<Void> offerWrites(SkippedWriteSink sink) {
    return Futures.forEachItem(
        resources.loop,
        earlierRecordFiles,
        1,
        file ->
            offerRecord(file, sink)
                .exceptionally(
                    failure -> {
                      LOG.warn(
                          "the writes of {} stay until the next start: {}",
                          file,
                          resources.translateFailure(failure).getMessage());
                      return null;
                    }));
  }

  private CompletableFuture<Void> offerRecord(Path file, SkippedWriteSink sink) {
    var omittedCount = new AtomicLong();
    return resources
        .skippedWriteThread
        .call(() -> new SkippedWriteReader(resources, SkipRecord.readFile(file)))
        .thenCompose(
            reader ->
                Futures.repeatUntilDone(resources.loop, () -> offerPage(reader, sink, omittedCount))
                    .whenComplete(
                        (unused, failure) -> resources.skippedWriteThread.execute(reader::close)))
        .thenCompose(unused -> finishRecord(file, omittedCount.get()));
  }

  private CompletableFuture<Void> finishRecord(Path file, long omittedCount) {
    if (omittedCount == 0) {
      return resources
          .skippedWriteThread
          .run(() -> deleteRecord(file))
          .thenRun(() -> recordCount--);
    }
    LOG.warn(
        "merged the writes that a replay had skipped, except omittedCount={} that the watermark may have passed; {} and its segments stay",
        omittedCount,
        file);
    return completedFuture(null);
  }

  /** Returns whether {@code reader} had no further write. */
  private CompletableFuture<Boolean> offerPage(
      SkippedWriteReader reader, SkippedWriteSink sink, AtomicLong omittedCount) {
    return resources
        .skippedWriteThread
        .call(reader::readPage)
        .exceptionallyCompose(failure -> failedFuture(resources.translateFailure(failure)))
        .thenCompose(
            writes -> {
              if (writes.isEmpty()) {
                return completedFuture(true);
              }
              Map<Integer, List<KeyEntry>> deltasByPartition = new TreeMap<>();
              for (Write write : writes) {
                deltasByPartition
                    .computeIfAbsent(write.key().partitionIndex(), unused -> new ArrayList<>())
                    .add(new KeyEntry(write.key().key(), convertDelta(write)));
              }
              return Futures.awaitAll(
                      deltasByPartition.entrySet().stream()
                          .map(
                              it ->
                                  sink.mergeWrites(it.getKey(), it.getValue())
                                      .thenAccept(omittedCount::addAndGet))
                          .toList())
                  .thenApply(unused -> false);
            });
  }

  private KeyState convertDelta(Write write) {
    return write.isFormat1()
        ? new Format1Conversion(
                index.getWatermarkMs(write.key().partitionIndex()),
                Format1Settings.getGraceMs(resources.settings))
            .convertState(write.delta())
        : write.delta();
  }

  /** Blocks. Deletes the record {@code file}, and the links that no other record needs. */
  private void deleteRecord(Path file) throws IOException {
    Files.delete(file);
    var unusedIds = new HashSet<>(listRetainedIds());
    for (Path otherFile : listRecordFiles()) {
      unusedIds.removeAll(SkipRecord.readFile(otherFile).segmentIds());
    }
    for (int segmentId : unusedIds) {
      resources.files.deleteRetainedSegment(segmentId);
    }
    LOG.info("merged the writes that a replay had skipped, and deleted segmentIds={}", unusedIds);
  }
}
