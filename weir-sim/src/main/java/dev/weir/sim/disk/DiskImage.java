package dev.weir.sim.disk;

import dev.weir.core.store.LogPosition;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The durable content of a data directory: exactly what survives a power loss. */
public final class DiskImage {
  final NavigableMap<Integer, NavigableMap<Key, KeyState>> partitions = new TreeMap<>();
  final Map<Integer, Long> watermarksMs = new TreeMap<>();
  final Map<String, byte[]> blobs = new TreeMap<>();
  final MemoryChangeStore changes = new MemoryChangeStore();
  LogPosition position = LogPosition.EMPTY;

  /** Shared by the copies of a directory, like the salt of a real store. */
  Object storeIdentity = new Object();

  /** Whether the next recovery finds damage. */
  boolean isCorrupt;

  boolean hasSkippedWrites;

  public DiskImage copy() {
    var copy = new DiskImage();
    partitions.forEach((index, states) -> copy.partitions.put(index, new TreeMap<>(states)));
    copy.watermarksMs.putAll(watermarksMs);
    copy.blobs.putAll(blobs);
    copy.changes.copyFrom(changes);
    copy.position = position;
    copy.storeIdentity = storeIdentity;
    copy.isCorrupt = isCorrupt;
    copy.hasSkippedWrites = hasSkippedWrites;
    return copy;
  }

  /** Sets the result of {@link MemoryStore#hasSkippedWrites}. The test supplies the writes. */
  public void setSkippedWrites(boolean hasSkippedWrites) {
    this.hasSkippedWrites = hasSkippedWrites;
  }

  public DiskImage withoutBlob(String name) {
    DiskImage copy = copy();
    Objects.requireNonNull(copy.blobs.remove(name), name);
    return copy;
  }

  /** Returns this image's store beside the blobs of {@code other}. */
  public DiskImage withBlobsOf(DiskImage other) {
    DiskImage copy = copy();
    copy.blobs.putAll(other.blobs);
    return copy;
  }

  public LogPosition getPosition() {
    return position;
  }

  public void putBlob(String name, byte[] content) {
    blobs.put(name, content);
  }

  public List<String> getBlobNames() {
    return List.copyOf(blobs.keySet());
  }

  public KeyState getState(int partitionIndex, Key key) {
    Map<Key, KeyState> states = partitions.get(partitionIndex);
    return states == null ? KeyState.EMPTY : states.getOrDefault(key, KeyState.EMPTY);
  }

  /** Adds a write that reached this disk just before the image was taken. */
  public void mergeState(int partitionIndex, Key key, KeyState delta) {
    getPartition(partitionIndex).merge(key, delta, KeyState::merge);
    changes.addDurableChange(partitionIndex, key, delta);
  }

  NavigableMap<Key, KeyState> getPartition(int partitionIndex) {
    return partitions.computeIfAbsent(partitionIndex, index -> new TreeMap<>());
  }
}
