package dev.weir.core.request.backup;

import dev.weir.core.request.restore.RestoreRule;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the values with which one replica answers a {@link RestoreCheck}.
 *
 * <p>Thread ownership: the event loop until the last {@link #checkEntry}, and then read-only.
 */
final class UnsavedValues {
  private final RestoreRule rule;
  private final Map<Key, KeyState> savedStates = new HashMap<>();
  private final Map<Key, Set<Dot>> dotsByKey = new LinkedHashMap<>();
  private long valueBytes;

  UnsavedValues(RestoreRule rule, List<KeyEntry> savedEntries) {
    this.rule = rule;
    savedEntries.forEach(entry -> savedStates.put(entry.key(), entry.state()));
  }

  void checkEntry(KeyEntry backup, KeyState current) {
    KeyState saved = savedStates.getOrDefault(backup.key(), KeyState.EMPTY);
    for (Version version : rule.listPresumedReplacedValues(backup.state(), current)) {
      if (!saved.hasVersion(version.dot()) && !saved.vector().covers(version)) {
        dotsByKey.computeIfAbsent(backup.key(), unused -> new HashSet<>()).add(version.dot());
        valueBytes += version.valueLength();
      }
    }
  }

  List<Key> listKeys() {
    return List.copyOf(dotsByKey.keySet());
  }

  long getCostBytes() {
    return Math.min(valueBytes, ValueBudget.MAX_PART_BYTES);
  }

  /** Returns the unsaved values of the first {@code states} of {@code keys}, up to one part. */
  List<KeyState> selectPrefix(List<Key> keys, List<KeyState> states) {
    List<KeyState> selected = new ArrayList<>();
    long remainingBytes = ValueBudget.MAX_PART_BYTES;
    for (int i = 0; i < states.size() && remainingBytes >= 0; i++) {
      Set<Dot> dots = dotsByKey.getOrDefault(keys.get(i), Set.of());
      List<Version> versions = new ArrayList<>();
      for (Version version : states.get(i).versions()) {
        if (dots.contains(version.dot())) {
          remainingBytes -= BackupPage.KEY_COST_BYTES + version.valueLength();
          if (remainingBytes >= 0) {
            versions.add(version);
          }
        }
      }
      selected.add(StateParts.isolateVersions(states.get(i), versions));
    }
    return selected;
  }
}
