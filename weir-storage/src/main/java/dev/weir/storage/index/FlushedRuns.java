package dev.weir.storage.index;

import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.LiveFrames;
import dev.weir.storage.log.SegmentTable;
import dev.weir.storage.run.RunLocations;
import dev.weir.storage.run.RunTable;
import dev.weir.storage.run.StoredRun;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** What a checkpoint has moved to runs. Its thread fills it, and then the event loop applies it. */
public final class FlushedRuns {
  /** A run, with the generation's reference to each of its entries. */
  public record FlushedRun(StoredRun stored, IntList references) {}

  public final List<FlushedRun> runs = new ArrayList<>();
  public final List<SegmentTable.Segment> newSegments = new ArrayList<>();
  private final Int2LongOpenHashMap liveBytesChanges = new Int2LongOpenHashMap();
  private final Int2ObjectMap<LongList> keyHashes = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<DueCounts> dueCounts = new Int2ObjectOpenHashMap<>();

  /** By segment, the granules of {@link LiveFrames} in which the frames of the values start. */
  private final Int2ObjectMap<BitSet> sourceGranules = new Int2ObjectOpenHashMap<>();

  private long flushedBytes;

  /** Records that a key leaves the index, and its value the frame of {@code frameBytes}. */
  public void addKey(int partitionIndex, Key key, KeyState state, int frameBytes) {
    liveBytesChanges.addTo(Addresses.getSegmentId(state.versions().get(0).location()), -frameBytes);
    flushedBytes += frameBytes;
    setSourceGranule(state, true);
    keyHashes.computeIfAbsent(partitionIndex, unused -> new LongArrayList()).add(key.getHash());
    dueCounts
        .computeIfAbsent(partitionIndex, unused -> new DueCounts())
        .updateKey(KeyState.EMPTY, state);
  }

  /** Reverts {@link #addKey} for a key that has changed during the checkpoint. */
  public void removeKey(int partitionIndex, KeyState state, int frameBytes) {
    liveBytesChanges.addTo(Addresses.getSegmentId(state.versions().get(0).location()), frameBytes);
    setSourceGranule(state, false);
    dueCounts.get(partitionIndex).updateKey(state, KeyState.EMPTY);
  }

  private void setSourceGranule(KeyState state, boolean isDead) {
    long address = state.versions().get(0).location();
    sourceGranules
        .computeIfAbsent(Addresses.getSegmentId(address), unused -> new BitSet())
        .set(Addresses.getOffset(address) / LiveFrames.GRANULE_BYTES, isDead);
  }

  public void addRun(StoredRun stored, IntList references) {
    runs.add(new FlushedRun(stored, references));
    stored
        .getLayout()
        .listShares()
        .forEach(share -> liveBytesChanges.addTo(share.segmentId(), share.byteCount()));
  }

  /** Returns the size of the frames whose values the runs have taken. */
  public long getFlushedBytes() {
    return flushedBytes;
  }

  LongList getKeyHashes(int partitionIndex) {
    return keyHashes.getOrDefault(partitionIndex, LongList.of());
  }

  /** Returns {@code checkpoint} with the keys in these runs. Called once. */
  public CheckpointWriter.Checkpoint applyToCheckpoint(CheckpointWriter.Checkpoint checkpoint) {
    var changes = new ArrayList<>(checkpoint.runChanges());
    for (FlushedRun flushed : runs) {
      for (int i = 0; i < flushed.references().size(); i++) {
        // The run of a flush has one value segment.
        long location = RunLocations.of(flushed.stored().run.getId(), /* shareIndex= */ 0, i);
        checkpoint.generation().markFlushed(flushed.references().getInt(i), location);
      }
      changes.add(RunTable.Change.of(flushed.stored()));
    }
    for (PartitionSummary.Snapshot partition : checkpoint.partitions()) {
      partition
          .dueCounts()
          .subtractCounts(dueCounts.getOrDefault(partition.partitionIndex(), new DueCounts()));
    }
    List<SegmentTable.Segment> segments =
        Stream.concat(checkpoint.manifest().segments().stream(), newSegments.stream())
            .map(
                each ->
                    new SegmentTable.Segment(
                        each.id(),
                        each.fileBytes(),
                        each.liveBytes() + liveBytesChanges.get(each.id()),
                        each.expiry()))
            .toList();
    return new CheckpointWriter.Checkpoint(
        checkpoint.generation(),
        checkpoint.partitions(),
        checkpoint.manifest().withSegments(segments),
        changes,
        this);
  }

  /** Does the same to the live state, once that checkpoint is durable. */
  public void applyToStore(
      SegmentTable segments, RunTable table, Int2ObjectMap<PartitionSummary> summaries) {
    newSegments.forEach(segments::addSegment);
    liveBytesChanges.forEach(segments::addLiveBytes);
    sourceGranules.forEach(segments::markFramesDead);
    runs.forEach(flushed -> table.addDurableRun(flushed.stored()));
    dueCounts.forEach(
        (partitionIndex, counts) -> summaries.get(partitionIndex).subtractDueCounts(counts));
  }
}
