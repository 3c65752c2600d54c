package dev.weir.storage;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.RecordFormat.Frame;
import dev.weir.storage.index.Manifest;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.Rows;
import dev.weir.storage.io.ChecksummedFile;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentFiles;
import dev.weir.storage.log.SegmentReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retains the log segments in which a replay has skipped unreadable blocks, and lets each later
 * start merge the writes that have become readable.
 *
 * <p>Invariant: a retained segment is a hard link that no checkpoint lists, so no operation of the
 * store waits for it, and a failure to read it fails no start. The link is deleted only once a
 * checkpoint holds its writes. Used by the opening thread, and then by the event loop.
 */
final class SkippedWrites {
  private static final Logger LOG = LoggerFactory.getLogger(SkippedWrites.class);

  /** A logged delta, with the values that its segment holds. */
  record Write(PartitionKey key, KeyState delta, byte[] body, long address) {}

  interface Merger {
    /** Returns false if the write must be offered again by the next start. */
    boolean mergeWrite(Write write) throws IOException;
  }

  /** The refusal of a delta may be in a later segment, which is not retained. */
  private record SkipRecord(List<Long> blockAddresses, List<Long> refusedAddresses) {}

  private static final Codec<SkipRecord> CODEC = Codec.json(SkipRecord.class);

  private final StoreResources resources;
  private final Manifest initialManifest;
  private final IntList mergedSegmentIds = new IntArrayList();

  SkippedWrites(StoreResources resources, Manifest initialManifest) {
    this.resources = resources;
    this.initialManifest = initialManifest;
  }

  private Path getAddressFile(int segmentId) {
    return resources.files.getRetainedDirectory().resolve(segmentId + ".addresses");
  }

  /** Blocks. Retains the log segment if the replay has skipped a block of it. */
  void retainSegment(int segmentId, RefusalScan refusals) {
    List<Long> blockAddresses = resources.files.listSkippedBlocks(segmentId);
    if (blockAddresses.isEmpty()) {
      return;
    }
    byte[] content =
        CODEC.toBytes(new SkipRecord(blockAddresses, refusals.listRefusedAddresses(segmentId)));
    try {
      Path link =
          resources.reserve.callWithSpace(
              () -> {
                Path created = resources.files.retainSegment(segmentId);
                ChecksummedFile.replaceContent(getAddressFile(segmentId), content);
                return created;
              });
      LOG.error(
          "skipped blockCount={} unreadable blocks of the log; a later start merges their writes"
              + " from {} if it can read them",
          blockAddresses.size(),
          link);
    } catch (IOException e) {
      LOG.error("cannot retain the unreadable blocks of segmentId={}: {}", segmentId, e.toString());
    }
  }

  /** Blocks. Passes the readable writes that earlier replays have skipped to {@code merger}. */
  void mergeWrites(Merger merger) throws IOException {
    if (Files.notExists(resources.files.getRetainedDirectory())) {
      return;
    }
    SegmentFiles retained;
    try {
      retained = resources.files.openRetainedSegments();
    } catch (IOException e) {
      LOG.warn("cannot list {}: {}", resources.files.getRetainedDirectory(), e.toString());
      return;
    }
    try (retained) {
      for (int segmentId : retained.getInitialSegmentIds()) {
        if (initialManifest.replayStart().isReplayed(segmentId)
            && resources.files.getInitialSegmentIds().contains(segmentId)) {
          if (resources.files.listSkippedBlocks(segmentId).isEmpty()) {
            mergedSegmentIds.add(segmentId); // This replay has read all of it.
          }
        } else {
          mergeSegment(retained, segmentId, merger);
        }
      }
    }
  }

  private void mergeSegment(SegmentFiles retained, int segmentId, Merger merger)
      throws IOException {
    var writes = new ArrayList<Write>();
    boolean isComplete = false;
    try {
      SkipRecord skipped = CODEC.fromBytes(ChecksummedFile.readContent(getAddressFile(segmentId)));
      if (skipped.blockAddresses().stream().anyMatch(retained::isBlockReadable)) {
        retained.runReplay(() -> writes.addAll(readWrites(retained, segmentId, skipped)));
        isComplete = retained.listSkippedBlocks(segmentId).isEmpty();
      }
    } catch (IOException e) {
      LOG.warn("cannot read the retained segmentId={}: {}", segmentId, e.toString());
    }
    for (Write write : writes) {
      isComplete &= merger.mergeWrite(write);
    }
    if (isComplete) {
      mergedSegmentIds.add(segmentId);
    } else {
      LOG.warn(
          "segmentId={} in {} still has writes that no start has merged",
          segmentId,
          resources.files.getRetainedDirectory());
    }
  }

  /** Returns the writes whose delta or values overlap a skipped block. */
  private List<Write> readWrites(SegmentFiles retained, int segmentId, SkipRecord skipped)
      throws IOException {
    NavigableSet<Long> blockAddresses = new TreeSet<>(skipped.blockAddresses());
    var refusedAddresses = new TreeSet<>(skipped.refusedAddresses());
    Long2ObjectMap<byte[]> valuesByAddress = new Long2ObjectOpenHashMap<>();
    var writes = new ArrayList<Write>();
    var reader = new SegmentReader(retained, resources.format);
    reader.seek(Addresses.of(segmentId, 0));
    while (reader.skipToIntactFrame(RecordFormat::isPayloadPrefix) || reader.nextCommit()) {
      for (ByteBuffer payload; (payload = reader.nextFrame()) != null; ) {
        Frame frame = RecordFormat.decodeFrame(payload);
        long address = reader.getFrameAddress();
        switch (frame.type()) {
          case RecordFormat.VALUE, RecordFormat.STAGED_VALUE, RecordFormat.HISTORY_VALUE ->
              valuesByAddress.put(address, frame.copyBody());
          case RecordFormat.REFUSAL -> refusedAddresses.add(frame.body().getLong());
          case RecordFormat.DELTA, RecordFormat.FIRST_DELTA -> {
            long startAddress = valuesByAddress.keySet().longStream().min().orElse(address);
            Long blockAddress = blockAddresses.lower(Addresses.of(segmentId, reader.getOffset()));
            if (blockAddress != null && blockAddress + Addresses.BLOCK_BYTES > startAddress) {
              byte[] body = frame.copyBody();
              KeyState delta = attachValues(Rows.decodeState(body), valuesByAddress);
              writes.add(new Write(frame.owner(), delta, body, address));
            }
            valuesByAddress.clear();
          }
          default -> {}
        }
      }
    }
    writes.removeIf(write -> refusedAddresses.contains(write.address()));
    return writes;
  }

  /** Omits the versions whose values are damaged or in a value segment. */
  private static KeyState attachValues(KeyState delta, Long2ObjectMap<byte[]> valuesByAddress) {
    return delta
        .discardVersions(
            delta.versions().stream()
                .filter(version -> version.kind() == Version.Kind.VALUE)
                .filter(version -> !valuesByAddress.containsKey(version.location()))
                .map(Version::dot)
                .collect(Collectors.toSet()))
        .mapVersions(
            version -> {
              byte[] value = valuesByAddress.get(version.location());
              return value == null ? version : version.withValue(value);
            });
  }

  /** Deletes the merged segments if {@code durableManifest} is of a checkpoint of this process. */
  void deleteMergedSegments(Manifest durableManifest) {
    if (mergedSegmentIds.isEmpty()
        || durableManifest.generation() == initialManifest.generation()) {
      return;
    }
    int[] segmentIds = mergedSegmentIds.toIntArray();
    mergedSegmentIds.clear();
    resources
        .fileThread
        .run(
            () -> {
              for (int segmentId : segmentIds) {
                resources.files.deleteRetainedSegment(segmentId);
                Files.deleteIfExists(getAddressFile(segmentId));
              }
            })
        .exceptionally(
            failure -> {
              LOG.warn("a merged segment stays until the next start: {}", failure.getMessage());
              return null;
            });
  }
}
