package dev.weir.storage.state;

import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.storage.index.PartitionKey;
import java.util.HashMap;
import java.util.Map;

/**
 * The markers of keys that have lost a value to corruption. A vector does not say which write added
 * a marker. Those of intact writes must not be lost, and those of a lost write must replace nothing
 * unless that write returns, because it may have had no other copy. So they all wait here, and in
 * each checkpoint, until repair has supplied or replaced every lost version. Event loop only.
 */
public final class WithheldMarkers {
  /** Beyond this, the other copies of a key are the only source of its markers. */
  private static final long MAX_BYTES = 16 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** The metadata of each key before its loss. */
  private final Map<PartitionKey, byte[]> encodedStates = new HashMap<>();

  private long usedBytes;

  WithheldMarkers(Map<PartitionKey, byte[]> savedStates) {
    savedStates.forEach(this::putState);
  }

  void withholdMarkers(PartitionKey key, KeyState stateBeforeLoss) {
    KeyState state = removeState(key).merge(stateBeforeLoss);
    if (usedBytes < MAX_BYTES) {
      putState(key, KeyStateCodec.METADATA.toBytes(state));
    }
  }

  /** Returns {@code newState}, with the withheld markers if it covers every version of theirs. */
  KeyState releaseMarkers(PartitionKey key, KeyState newState) {
    byte[] encoded = encodedStates.isEmpty() ? null : encodedStates.get(key);
    if (encoded == null) {
      return newState;
    }
    KeyState withheld = KeyStateCodec.METADATA.fromBytes(encoded);
    if (!withheld.versions().stream().allMatch(newState.vector()::covers)) {
      return newState;
    }
    removeState(key);
    KeyState shared = newState.retainVersions(each -> withheld.findVersion(each.dot()) != null);
    return newState.merge(new KeyState(withheld.vector(), shared.versions()));
  }

  /** Forgets the markers of writes that every replica has, or that were never acknowledged. */
  public void forgetMarkersBefore(int partitionIndex, long watermarkMs) {
    encodedStates.entrySet().stream()
        .filter(entry -> entry.getKey().partitionIndex() == partitionIndex)
        .filter(
            entry ->
                KeyStateCodec.METADATA.fromBytes(entry.getValue()).versions().stream()
                    .allMatch(version -> version.timestampMs() < watermarkMs))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::removeState);
  }

  public boolean hasMarkers(PartitionKey key) {
    return !encodedStates.isEmpty() && encodedStates.containsKey(key);
  }

  public Map<PartitionKey, byte[]> copyEncodedStates() {
    return Map.copyOf(encodedStates);
  }

  private void putState(PartitionKey key, byte[] encoded) {
    encodedStates.put(key, encoded);
    usedBytes += computeEntryBytes(key, encoded);
  }

  private KeyState removeState(PartitionKey key) {
    byte[] encoded = encodedStates.remove(key);
    if (encoded == null) {
      return KeyState.EMPTY;
    }
    usedBytes -= computeEntryBytes(key, encoded);
    return KeyStateCodec.METADATA.fromBytes(encoded);
  }

  private static int computeEntryBytes(PartitionKey key, byte[] encoded) {
    return ENTRY_OVERHEAD_BYTES + key.key().getBytes().length + encoded.length;
  }
}
