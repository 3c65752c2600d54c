package dev.weir.storage.recovery;

import dev.weir.core.codec.Wire;
import dev.weir.core.migration.Format1Conversion;
import dev.weir.core.migration.Format1Replay;
import dev.weir.core.migration.Format1Settings;
import dev.weir.core.store.ExpiryRange;
import dev.weir.core.store.Format4Replay;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Format1;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.Manifest;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.index.Rows;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentReader;
import dev.weir.storage.log.SegmentTable;
import dev.weir.storage.log.SegmentTable.Segment;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.ImportRecord;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.LogDictionaries;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.RecordFormat.Frame;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the last checkpoint and replays the log after it, on the thread that opens the store.
 *
 * <p>A commit is written only after its predecessor is durable, and a new incarnation reuses the
 * sequence of an incomplete last commit. An incomplete commit is therefore a torn tail, unless a
 * higher sequence follows it: then it was durable, and data is lost. Either way, every write whose
 * own frames are intact is replayed.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  private static final long MAX_UNWRITTEN_VALUE_BYTES = 8 << 20;

  /**
   * Exceeds the commits that a replay can skip. A replay across this gap reports a loss even if it
   * reads every block, so the node passes the recovered writes on as an old disk would.
   */
  private static final long SKIPPED_COMMIT_GAP = 1L << 32;

  private record LoggedDelta(PartitionKey key, KeyState delta, long address) {}

  public final Manifest manifest;
  public final KeyIndex index;
  public final DataLossTracker dataLoss;
  public final SkippedWrites skippedWrites;
  private final StoreResources resources;
  private final IntSet fileIds;
  private final Long2ObjectMap<byte[]> stagedValues = new Long2ObjectOpenHashMap<>();

  /** The start and end addresses of the current commit's unreadable parts. */
  private final NavigableMap<Long, Long> damagedRanges = new TreeMap<>();

  private final LongSet corruptDictionaryAddresses = new LongOpenHashSet();
  private final LongSet unmergedAddresses;
  private final long firstUnlistedSequence;
  private final RefusalScan refusals = new RefusalScan();

  /** The room for copies of staged values. Without it, the index refers to them in the log. */
  private long stagingQuotaBytes;

  private long nextSequence;
  private int lastLogSegmentId;
  private long replayedBytes;

  public Recovery(StoreResources resources) throws IOException {
    this.resources = resources;
    fileIds = new IntOpenHashSet(resources.files.getInitialSegmentIds());
    manifest = Manifest.loadFromDatabase(resources.database);
    unmergedAddresses = new LongOpenHashSet(manifest.unmergedAddresses());
    nextSequence = manifest.replayStart().sequence();
    int nextValueSegmentId = manifest.nextValueSegmentId();
    lastLogSegmentId = manifest.replayStart().getSegmentId();
    for (int segmentId : resources.files.getInitialSegmentIds()) {
      if (Addresses.isLogSegment(segmentId)) {
        lastLogSegmentId = Math.max(lastLogSegmentId, segmentId);
      } else if (Addresses.isRunSegment(segmentId)) {
        resources.runs.skipSegmentId(segmentId);
      } else {
        nextValueSegmentId = Math.max(nextValueSegmentId, segmentId + Addresses.ID_STEP);
      }
    }
    index = new KeyIndex(resources, manifest, nextValueSegmentId);
    firstUnlistedSequence =
        resources.changeStore.getFirstUnlistedSequence(resources.identity.incarnation());
    manifest.segments().forEach(segment -> resources.runs.skipSegmentId(segment.id()));
    dataLoss = new DataLossTracker(index, resources.runs);
    skippedWrites = new SkippedWrites(resources, index);
    resources.lossListener = dataLoss::dropEntries;
  }

  public void recoverState() throws IOException {
    if (manifest.hasDataLoss()) {
      dataLoss.recordLoss();
    }
    var reader = new SegmentReader(resources.files, resources.format);
    IntList replayIds = loadSegments();
    stagingQuotaBytes =
        resources.files.getFreeBytes()
            - Math.max(resources.reservedBytes / 2, 3L * resources.segments.getSegmentBytes());
    for (int segmentId : replayIds) {
      resources.files.syncSegment(segmentId); // A killed process may have left unsynced commits.
      reader.seek(getReplayAddress(segmentId));
      refusals.scanSegment(reader);
    }
    for (int segmentId : replayIds) {
      reader.seek(getReplayAddress(segmentId));
      replayFramesAfterDamage(reader, segmentId);
      while (reader.nextCommit()) {
        replayCommit(reader, segmentId);
        replayFramesAfterDamage(reader, segmentId);
      }
      if (resources.files.hasBadSector(segmentId)) {
        // It may have held the last commit, whose loss leaves no gap in the sequences.
        dataLoss.recordLoss();
        dataLoss.damagedSegmentIds.add(segmentId);
      }
    }
    if (resources.files.hasSkippedBlock()) {
      skippedWrites.retainSegments(listExtendedSegmentIds(), refusals);
      dataLoss.recordLoss();
      nextSequence += SKIPPED_COMMIT_GAP;
    }
    discardUnreferencedValues();
    if (dataLoss.getCorruptionCount() > 0) {
      index.summaries.values().forEach(summary -> summary.setWatermarkMs(0));
    }
  }

  private long getReplayAddress(int segmentId) {
    return Math.max(manifest.replayStart().address(), Addresses.of(segmentId, 0));
  }

  /** Fills the segment table, removes unreferenced log files and returns the ids to replay. */
  private IntList loadSegments() throws IOException {
    // The id of a segment that no checkpoint lists can be used again.
    resources.files.retainExpiryMarkers(
        manifest.segments().stream().map(Segment::id).collect(Collectors.toSet()));
    for (Segment segment : manifest.segments()) {
      boolean exists = fileIds.contains(segment.id());
      if (!exists && wasRemovedAtExpiry(segment)) {
        continue;
      }
      if (segment.liveBytes() > 0) {
        checkFileLength(segment.id(), segment.fileBytes());
      }
      if (exists || segment.liveBytes() > 0) {
        resources.segments.addSegment(segment);
      }
      if (Addresses.isLogSegment(segment.id())) {
        lastLogSegmentId = Math.max(lastLogSegmentId, segment.id());
      }
    }
    var replayIds = new IntArrayList();
    for (int segmentId : resources.files.getInitialSegmentIds()) {
      boolean isKnown = resources.segments.hasSegment(segmentId);
      if (manifest.replayStart().isReplayed(segmentId)) {
        replayIds.add(segmentId);
        if (!isKnown) {
          resources.segments.addSegment(new Segment(segmentId, 0, 0, ExpiryRange.EMPTY));
        }
      } else if (!isKnown && Addresses.isLogSegment(segmentId)) {
        resources.files.removeSegment(segmentId, false);
      }
    }
    return replayIds;
  }

  /**
   * Formats 1 and 2 kept no record of a removal. Their process removed only what had expired while
   * it ran, whatever the wall clock shows now.
   */
  private boolean wasRemovedAtExpiry(Segment segment) {
    return resources.files.hasExpiryMarker(segment.id())
        || (!manifest.hasExpiryMarkers()
            && !manifest.replayStart().isReplayed(segment.id())
            && segment.expiry().lastExpiryMs()
                <= Math.min(System.currentTimeMillis(), resources.files.getLastRemovalBoundMs())
                    + Version.MAX_CLOCK_SKEW_MS);
  }

  private void checkFileLength(int segmentId, long expectedBytes) throws IOException {
    long fileBytes = fileIds.contains(segmentId) ? resources.files.getFileBytes(segmentId) : 0;
    if (fileBytes < expectedBytes && dataLoss.damagedSegmentIds.add(segmentId)) {
      LOG.error(
          "segment is missing or truncated: segmentId={}, fileBytes={}, expectedBytes={}",
          segmentId,
          fileBytes,
          expectedBytes);
      dataLoss.recordLoss();
    }
  }

  /** Returns the segments of values and runs that were written to after the checkpoint. */
  private IntList listExtendedSegmentIds() throws IOException {
    Map<Integer, Long> checkpointedBytes =
        manifest.segments().stream().collect(Collectors.toMap(Segment::id, Segment::fileBytes));
    var segmentIds = new IntArrayList();
    for (int segmentId : fileIds) {
      if (!Addresses.isLogSegment(segmentId)
          && resources.files.getFileBytes(segmentId)
              > checkpointedBytes.getOrDefault(segmentId, 0L)) {
        segmentIds.add(segmentId);
      }
    }
    return segmentIds;
  }

  /** Cuts the value segments back to what the checkpoint and the replayed log know of. */
  private void discardUnreferencedValues() throws IOException {
    for (int segmentId : fileIds) {
      if (Addresses.isLogSegment(segmentId)) {
        continue;
      }
      long knownBytes = resources.segments.getFileBytes(segmentId);
      if (!resources.segments.hasSegment(segmentId)) {
        resources.files.removeSegment(segmentId, false);
      } else if (resources.files.getFileBytes(segmentId) > knownBytes) {
        resources.files.truncateSegment(segmentId, knownBytes);
      }
    }
  }

  private void extendValueSegment(int segmentId, long fileBytes) throws IOException {
    checkFileLength(segmentId, fileBytes);
    index.valueLog.skipSegmentId(segmentId);
    if (fileIds.contains(segmentId)) {
      SegmentTable segments = resources.segments;
      if (!segments.hasSegment(segmentId)) {
        segments.addSegment(new Segment(segmentId, 0, 0, ExpiryRange.EMPTY));
      }
      segments.setFileBytes(segmentId, Math.max(fileBytes, segments.getFileBytes(segmentId)));
      segments.recordLogReference(segmentId, nextSequence);
    }
  }

  /** Keeps the value segments of {@code delta} for another replay; false if one is missing. */
  private boolean retainValueSegments(KeyState delta) {
    for (Version version : delta.versions()) {
      int segmentId = Addresses.getSegmentId(version.location());
      if (Addresses.isLogSegment(segmentId)) {
        continue;
      }
      if (isValueSegmentMissing(version)) {
        return false;
      }
      resources.segments.recordLogReference(segmentId, nextSequence);
    }
    return true;
  }

  private boolean isValueSegmentMissing(Version version) {
    int segmentId = Addresses.getSegmentId(version.location());
    return !Addresses.isLogSegment(segmentId)
        && (!fileIds.contains(segmentId)
            || resources.segments.getFileBytes(segmentId)
                <= Addresses.getOffset(version.location()));
  }

  private void replayCommit(SegmentReader reader, int segmentId) throws IOException {
    if (reader.getCommitSequence() != nextSequence) {
      LOG.error(
          "log commits are lost: segmentId={}, expectedSequence={}, foundSequence={}",
          segmentId,
          nextSequence,
          reader.getCommitSequence());
      dataLoss.recordLoss();
      nextSequence = reader.getCommitSequence();
    }
    int startOffset = reader.getOffset();
    for (ByteBuffer payload; (payload = reader.nextFrame()) != null; ) {
      replayFrame(RecordFormat.decodeFrame(payload), reader.getFrameAddress());
    }
    if (reader.isCommitComplete()) {
      resources.segments.setFileBytes(segmentId, Addresses.alignUp(reader.getOffset()));
    }
    replayedBytes += reader.getOffset() - startOffset;
    nextSequence = reader.getCommitSequence() + (reader.isCommitComplete() ? 1 : 0);
  }

  /** Replays the intact frames up to the next valid commit header, and ends the commit. */
  private void replayFramesAfterDamage(SegmentReader reader, int segmentId) throws IOException {
    for (int startOffset = reader.getOffset();
        reader.skipToIntactFrame(RecordFormat::isPayloadPrefix);
        startOffset = reader.getOffset()) {
      damagedRanges.put(
          Addresses.of(segmentId, startOffset), Addresses.of(segmentId, reader.getOffset()));
      for (ByteBuffer payload; (payload = reader.nextFrame()) != null; ) {
        Frame frame = RecordFormat.decodeFrame(payload);
        // A watermark vouches for the records before it.
        if (frame.type() != RecordFormat.WATERMARK) {
          replayFrame(frame, reader.getFrameAddress());
        }
      }
      replayedBytes += reader.getOffset() - startOffset;
    }
    damagedRanges.clear();
    stagedValues.clear();
    awaitValueWriter();
  }

  private KeyState discardDamagedVersions(KeyState delta) {
    return delta.discardVersions(
        delta.versions().stream()
            .filter(this::isValueDamaged)
            .map(Version::dot)
            .collect(Collectors.toSet()));
  }

  /** The damage may also have held the record of a value segment. */
  private boolean isValueDamaged(Version version) {
    Map.Entry<Long, Long> range = damagedRanges.floorEntry(version.location());
    return (range != null && version.location() < range.getValue())
        || isValueSegmentMissing(version);
  }

  private void replayFrame(Frame frame, long address) throws IOException {
    // A second merge of a delta could replace a sequence that restarted after a collection.
    if (address < manifest.snapshotAddress()
        && frame.type() != RecordFormat.STAGED_VALUE
        && !unmergedAddresses.contains(address)) {
      return;
    }
    switch (frame.type()) {
      case RecordFormat.VALUE,
          RecordFormat.HISTORY_VALUE,
          RecordFormat.DICTIONARY,
          RecordFormat.SYNC,
          RecordFormat.REFUSAL -> {}
      case RecordFormat.COMPRESSED_VALUE, RecordFormat.COMPRESSED_HISTORY_VALUE ->
          checkDictionary(frame, address);
      case RecordFormat.STAGED_VALUE -> stageValue(frame, address);
      case RecordFormat.DELTA,
          RecordFormat.FIRST_DELTA,
          RecordFormat.UNDECIDED_WRITE,
          RecordFormat.FORMAT_4_DELTA,
          RecordFormat.FORMAT_4_FIRST_DELTA -> {
        byte[] body = frame.copyBody();
        KeyState delta = Rows.decodeState(body);
        if (!damagedRanges.isEmpty()) {
          if (delta.versions().stream().anyMatch(this::isValueDamaged)) {
            skippedWrites.addDelta(address);
          }
          delta = discardDamagedVersions(delta);
          if (delta.equals(KeyState.EMPTY)) {
            return;
          }
        }
        if (!retainValueSegments(delta)) {
          skippedWrites.addDelta(address);
          dataLoss.recordLoss();
          return;
        }
        PartitionKey key = frame.owner();
        // An earlier process may have been unable to read a run that this replay has added.
        boolean isNewKey =
            (frame.type() == RecordFormat.FIRST_DELTA
                    || frame.type() == RecordFormat.FORMAT_4_FIRST_DELTA)
                && !index.cache.mayBeImported(key);
        KeyState current;
        try {
          current = isNewKey ? index.getCurrentState(key, KeyState.EMPTY) : loadState(key);
        } catch (RuntimeException e) {
          index.errors.recordReadError(e); // The write's own lookup failed too, and refused it.
          return;
        }
        replayDelta(
            frame.type(),
            new LoggedDelta(key, delta.mapVersions(this::attachStagedValue), address),
            current);
        if (nextSequence >= firstUnlistedSequence) {
          index.changeLog.addChange(key.partitionIndex(), key.key(), delta);
        }
        convertFormat1Merge(key, current, delta, body);
      }
      case RecordFormat.FORMAT_1_COLLECTION -> {
        long watermarkMs = frame.body().getLong();
        replayPruning(frame, state -> Format1Replay.collectState(state, watermarkMs));
      }
      case RecordFormat.FORMAT_1_DISCARD -> {
        long timeMs = frame.body().getLong();
        replayPruning(frame, state -> Format1Replay.discardWritesBefore(state, timeMs));
      }
      case RecordFormat.IMPORTED_RUN ->
          replayImport(ImportRecord.CODEC.fromBytes(frame.copyBody()));
      case RecordFormat.VALUE_SEGMENT ->
          extendValueSegment(frame.body().getInt(), frame.body().getLong());
      case RecordFormat.WATERMARK -> {
        PartitionSummary summary = index.getOrCreateSummary(frame.owner().partitionIndex());
        summary.setWatermarkMs(frame.body().getLong());
        summary.setDurableWatermarkMs(summary.getWatermarkMs());
      }
      default ->
          throw new IOException(
              "unknown log record: type=%d, segmentId=%d"
                  .formatted(frame.type(), Addresses.getSegmentId(address)));
    }
  }

  /** A value is damaged if its dictionary is. */
  private void checkDictionary(Frame frame, long address) throws IOException {
    long dictionaryAddress = LogDictionaries.getDictionaryAddress(frame, address);
    if (!corruptDictionaryAddresses.contains(dictionaryAddress)) {
      if (LogDictionaries.decodeCompressedValue(frame, address, resources.diskDictionaries)
          != null) {
        return;
      }
      corruptDictionaryAddresses.add(dictionaryAddress);
      // Within this commit, the next commit's sequence tells a torn tail from a loss.
      if (damagedRanges.isEmpty() || dictionaryAddress < damagedRanges.firstKey()) {
        LOG.error("a dictionary is corrupt: segmentId={}", Addresses.getSegmentId(address));
        dataLoss.recordLoss();
        dataLoss.damagedSegmentIds.add(Addresses.getSegmentId(address));
      }
    }
    damagedRanges.put(address, address + 1);
  }

  private void convertFormat1Merge(
      PartitionKey key, KeyState previous, KeyState delta, byte[] body) {
    if (Format1.isFormatOf(Wire.wrapBytes(body))) {
      KeyState merged = index.getCurrentState(key, previous);
      index.pruneState(
          key, merged, createConversion(key).convertMerge(merged, List.of(previous, delta)));
    }
  }

  private void replayImport(ImportRecord imported) throws IOException {
    long runId = imported.stored().run.getId();
    resources.runs.skipRunId(runId);
    imported.segments().forEach(segment -> resources.runs.skipSegmentId(segment.id()));
    List<KeyEntry> entries = readImportedEntries(imported);
    if (entries == null) {
      LOG.error("dropped a damaged imported run for repair: runId={}", runId);
      skippedWrites.addRunEntries(imported.stored(), 0, imported.stored().getLayout().entryCount());
      dataLoss.recordLoss();
      return;
    }
    imported.addRun(resources.segments, index, entries, nextSequence);
    if (nextSequence >= firstUnlistedSequence) {
      imported.listChanges(index.changeLog, entries);
    }
  }

  /** Returns null if the run is damaged, or if earlier damage has left it a key that is not new. */
  private @Nullable List<KeyEntry> readImportedEntries(ImportRecord imported) throws IOException {
    for (Segment segment : imported.segments()) {
      if (!fileIds.contains(segment.id())
          || resources.files.getFileBytes(segment.id()) < segment.fileBytes()) {
        return null;
      }
    }
    try {
      List<KeyEntry> entries = imported.readLiveEntries(resources);
      return KeyIndex.listPartitionKeys(imported.stored().scope.partitionIndex(), entries).stream()
              .anyMatch(key -> index.getCachedState(key) != null || index.cache.mayBeImported(key))
          ? null
          : entries;
    } catch (LostEntriesException e) {
      return null;
    }
  }

  private Format1Conversion createConversion(PartitionKey key) {
    return new Format1Conversion(
        index.getWatermarkMs(key.partitionIndex()), Format1Settings.getGraceMs(resources.settings));
  }

  private void replayPruning(Frame frame, UnaryOperator<KeyState> pruning) throws IOException {
    PartitionKey key = frame.owner();
    KeyState current = loadState(key);
    index.pruneState(key, current, pruning.apply(current));
  }

  private void stageValue(Frame frame, long address) {
    stagingQuotaBytes -= FrameFormat.FRAME_HEADER_BYTES + frame.body().limit();
    if (stagingQuotaBytes > 0) {
      stagedValues.put(address, frame.copyBody());
    }
  }

  private Version attachStagedValue(Version version) {
    byte[] value = stagedValues.remove(version.location());
    return value == null ? version : version.withValue(value);
  }

  private KeyState loadState(PartitionKey key) throws IOException {
    KeyState cached = index.getKnownState(key);
    try {
      return cached != null ? cached : resources.storedStates.readStates(List.of(key)).get(0);
    } catch (LostEntriesException e) {
      StoredRun stored = resources.runs.findRun(e.runId);
      if (stored != null) {
        skippedWrites.addRunEntries(stored, e.firstIndex, e.endIndex);
      }
      dataLoss.dropEntries(e);
      return loadState(key);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A join returns its receiver when nothing changes.
  private void replayDelta(byte type, LoggedDelta logged, KeyState current) {
    if (refusals.isRefused(logged.address())) {
      return;
    }
    KeyState next =
        switch (type) {
          case RecordFormat.UNDECIDED_WRITE -> replayUndecidedWrite(logged, current);
          case RecordFormat.FORMAT_4_DELTA, RecordFormat.FORMAT_4_FIRST_DELTA ->
              Format4Replay.replayDelta(current, logged.delta(), refusals.hasLostCommit());
          default -> WriteRule.mergeUnchecked(current, logged.delta());
        };
    if (next != current) {
      index.replaceState(logged.key(), current, next);
    }
  }

  /** Without a logged refusal the write was admitted, unless a lost commit held that refusal. */
  private KeyState replayUndecidedWrite(LoggedDelta logged, KeyState current) {
    // A damaged value has taken its version from the delta.
    if (logged.delta().versions().size() == 1) {
      WriteRule.Decision decision =
          index.errors.decideWrite(logged.key(), current, logged.delta(), Origin.CLIENT, 0);

      if (decision.loggedDelta() != null || refusals.hasLostCommit()) {
        return decision.state();
      }
    }
    return WriteRule.mergeUnchecked(current, logged.delta());
  }

  /** Bounds the memory of values that wait for their value segment. */
  private void awaitValueWriter() {
    resources.mailbox.drain();
    while (resources.valueWriter.getSubmittedBytes() > MAX_UNWRITTEN_VALUE_BYTES) {
      if (resources.valueWriter.getError() != null) {
        stagingQuotaBytes = 0; // The writer retries the earlier copies from memory.
        return;
      }
      LockSupport.parkNanos(200_000);
      resources.mailbox.drain();
    }
  }

  public CommitLog.Start getLogStart() {
    return new CommitLog.Start(nextSequence - 1, lastLogSegmentId + Addresses.ID_STEP);
  }

  public LogPosition getRecoveredPosition() {
    return dataLoss.getCorruptionCount() > 0
        ? LogPosition.EMPTY
        : new LogPosition(resources.identity.incarnation(), nextSequence - 1);
  }

  public long getReplayedBytes() {
    return replayedBytes;
  }
}
