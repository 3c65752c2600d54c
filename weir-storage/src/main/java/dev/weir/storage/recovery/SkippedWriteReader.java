package dev.weir.storage.recovery;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Format1;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.Rows;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentFiles;
import dev.weir.storage.log.SegmentReader;
import dev.weir.storage.recovery.SkippedWrites.SkipRecord;
import dev.weir.storage.run.BlockReader;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.RunCursor;
import dev.weir.storage.run.RunValueReader;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.FrameRead;
import dev.weir.storage.state.ImportRecord;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.RecordFormat.Frame;
import dev.weir.storage.state.StoreResources;
import dev.weir.storage.write.RepairWrites;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the writes of one {@link SkipRecord} in pages. Blocking; one thread at a time. */
final class SkippedWriteReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SkippedWriteReader.class);
  private static final long PAGE_BYTES = RepairWrites.MAX_TASK_BYTES;

  /** {@code delta} has loaded values and no locations. */
  record Write(PartitionKey key, KeyState delta, boolean isFormat1) {}

  private interface WriteSource {
    /** Reads one frame or entry; returns false at the end. */
    boolean readNext() throws IOException;
  }

  private interface ValueLoader {
    /** Returns null if the value is missing or corrupt. */
    byte @Nullable [] loadValue(Version version) throws IOException;
  }

  private final StoreResources resources;
  private final SegmentFiles retained;
  private final NavigableSet<Long> blockAddresses;
  private final Set<Long> deltaAddresses;
  private final Set<Long> refusedAddresses;
  private final RefusalScan refusals = new RefusalScan();
  private final SegmentReader logReader;
  private final Queue<WriteSource> sources = new ArrayDeque<>();
  private final List<Write> page = new ArrayList<>();
  private long pageBytes;

  /** Throws, after one read of each skipped block, if none of them has become readable. */
  SkippedWriteReader(StoreResources resources, SkipRecord skipped) throws IOException {
    this.resources = resources;
    retained = resources.files.openRetainedSegments();
    blockAddresses = new TreeSet<>(skipped.blockAddresses());
    deltaAddresses = Set.copyOf(skipped.deltaAddresses());
    refusedAddresses = Set.copyOf(skipped.refusedAddresses());
    if (blockAddresses.stream().noneMatch(retained::isBlockReadable)) {
      retained.close();
      throw createUnreadableError(blockAddresses.size());
    }
    logReader = new SegmentReader(retained, resources.format);
    List<Integer> logSegmentIds =
        skipped.segmentIds().stream().filter(Addresses::isLogSegment).sorted().toList();
    sources.add(() -> scanRefusals(logSegmentIds));
    logSegmentIds.forEach(segmentId -> sources.add(new LogSource(segmentId)));
    skipped.runs().forEach(row -> sources.add(new RunSource(StoredRun.decode(row))));
  }

  /** A skipped block can hold refusals, which follow their deltas. Returns false. */
  private boolean scanRefusals(List<Integer> logSegmentIds) throws IOException {
    for (int segmentId : logSegmentIds) {
      logReader.seek(Addresses.of(segmentId, 0));
      refusals.scanSegment(logReader);
    }
    return false;
  }

  private static IOException createUnreadableError(int blockCount) {
    return new IOException("blockCount=%d blocks are still unreadable".formatted(blockCount));
  }

  /** After the last write, it returns none, or throws if a block was unreadable. */
  List<Write> readPage() throws IOException {
    page.clear();
    pageBytes = 0;
    retained.runReplay(
        () -> {
          while (pageBytes < PAGE_BYTES && !sources.isEmpty()) {
            if (!sources.element().readNext()) {
              sources.remove();
            }
          }
        });
    if (page.isEmpty() && retained.hasSkippedBlock()) {
      throw createUnreadableError(retained.listSkippedBlocks().size());
    }
    return List.copyOf(page);
  }

  /** Omits the versions whose values {@code loader} does not find. */
  private void addWrite(PartitionKey key, KeyState metadata, boolean isFormat1, ValueLoader loader)
      throws IOException {
    Map<Dot, Version> loadedVersions = new HashMap<>();
    Set<Dot> missingDots = new HashSet<>();
    for (Version version : metadata.versions()) {
      if (version.kind() == Version.Kind.VALUE) {
        byte[] value = loader.loadValue(version);
        if (value == null) {
          missingDots.add(version.dot());
        } else {
          loadedVersions.put(version.dot(), version.withPayload(value.length, value, 0));
        }
      }
    }
    KeyState delta =
        metadata
            .discardVersions(missingDots)
            .mapVersions(version -> loadedVersions.getOrDefault(version.dot(), version));
    if (!delta.isEmpty()) {
      page.add(new Write(key, delta, isFormat1));
      pageBytes += delta.getCostBytes() + key.key().getBytes().length;
    }
  }

  @Override
  public void close() {
    try {
      retained.close();
    } catch (IOException e) {
      LOG.warn("cannot close the retained segments: {}", e.toString());
    }
  }

  /** The live entries of a run that belongs to no table. */
  private final class RunSource implements WriteSource {
    private final StoredRun stored;
    private final RunCursor cursor;
    private final RunValueReader values = new RunValueReader(createBlockReader());

    RunSource(StoredRun stored) {
      this.stored = stored;
      cursor = new RunCursor(stored.run, KeyRange.ALL, createBlockReader());
    }

    private BlockReader createBlockReader() {
      return new BlockReader(retained, resources.format, BlockReader.READ_AHEAD_BYTES);
    }

    @Override
    public boolean readNext() throws IOException {
      try {
        if (!cursor.nextEntry()) {
          return false;
        }
        addWrite(
            new PartitionKey(stored.scope.partitionIndex(), cursor.getKey()),
            cursor.getMetadata(),
            /* isFormat1= */ false,
            version -> values.readValue(cursor.getValue()));
      } catch (LostEntriesException e) {
        IntStream.range(e.firstIndex, e.endIndex).forEach(stored::markDead);
      }
      return true;
    }
  }

  /** The records of a log segment that the replay has skipped or dropped. */
  private final class LogSource implements WriteSource {
    private final int segmentId;
    private boolean hasStarted;

    LogSource(int segmentId) {
      this.segmentId = segmentId;
    }

    @Override
    public boolean readNext() throws IOException {
      if (!hasStarted) {
        hasStarted = true;
        logReader.seek(Addresses.of(segmentId, 0));
      }
      ByteBuffer payload = logReader.nextFrame();
      if (payload == null) {
        return logReader.skipToIntactFrame(RecordFormat::isPayloadPrefix) || logReader.nextCommit();
      }
      Frame frame = RecordFormat.decodeFrame(payload);
      long endAddress = Addresses.of(segmentId, logReader.getOffset());
      switch (frame.type()) {
        case RecordFormat.DELTA,
            RecordFormat.FIRST_DELTA,
            RecordFormat.UNDECIDED_WRITE,
            RecordFormat.FORMAT_4_DELTA,
            RecordFormat.FORMAT_4_FIRST_DELTA ->
            readDelta(frame, logReader.getFrameAddress(), endAddress);
        case RecordFormat.IMPORTED_RUN -> {
          if (overlapsSkippedBlock(logReader.getFrameAddress(), endAddress)) {
            sources.add(new RunSource(ImportRecord.CODEC.fromBytes(frame.copyBody()).stored()));
          }
        }
        default -> {}
      }
      return true;
    }

    private void readDelta(Frame frame, long address, long endAddress) throws IOException {
      byte[] body = frame.copyBody();
      KeyState delta = Rows.decodeState(body);
      long startAddress =
          delta.versions().stream()
              .mapToLong(Version::location)
              .filter(location -> location != 0 && Addresses.getSegmentId(location) == segmentId)
              .reduce(address, Math::min);
      if ((deltaAddresses.contains(address) || overlapsSkippedBlock(startAddress, endAddress))
          && !refusedAddresses.contains(address)
          && !refusals.isRefused(address)) {
        PartitionKey key = frame.owner();
        addWrite(
            key,
            delta,
            Format1.isFormatOf(Wire.wrapBytes(body)),
            version -> readValue(key, version));
      }
    }
  }

  private boolean overlapsSkippedBlock(long startAddress, long endAddress) {
    Long blockAddress = blockAddresses.lower(endAddress);
    return blockAddress != null && blockAddress + Addresses.BLOCK_BYTES > startAddress;
  }

  /** A value segment that has not grown since the replay's checkpoint is not retained. */
  private byte @Nullable [] readValue(PartitionKey key, Version version) throws IOException {
    var read = new FrameRead(0, key, version);
    read.prepareDiskRead();
    boolean isRetained =
        retained.getInitialSegmentIds().contains(Addresses.getSegmentId(version.location()));
    SegmentFiles files = isRetained ? retained : resources.files;
    FrameRead.readFrames(
        List.of(read), files, resources.format, resources.dictionaries.createDiskSource(files));
    return read.value;
  }
}
