package dev.weir.core.request.coordinator;

import dev.weir.core.net.NodeId;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Holds one copy of each live value that the replicas of a large key have sent to one read. */
final class ReadValues {
  /** Selects the values to ask for, whatever the replicas' clocks say. */
  ReadTime time;

  private final Map<Dot, Version> values = new LinkedHashMap<>();
  private final Map<NodeId, KeyState> copies = new LinkedHashMap<>();

  ReadValues(ReadTime time) {
    this.time = time;
  }

  /** Takes over the values of {@code copy}, which {@code node} sent, and returns its metadata. */
  KeyState detachValues(NodeId node, KeyState copy) {
    for (Version version : copy.versions()) {
      if (version.value() != null && time.isLive(version)) {
        addValue(version);
      }
    }
    KeyState metadata = copy.toMetadata();
    copies.put(node, metadata);
    return metadata;
  }

  void addValue(Version version) {
    values.putIfAbsent(version.dot(), version);
  }

  /** Drops the values beyond {@code maxBytes}: those that {@code isHeld} rejects, or else all. */
  void retainValues(Predicate<Dot> isHeld, long maxBytes) {
    if (getValueBytes() > maxBytes) {
      values.keySet().removeIf(isHeld.negate());
    }
    if (getValueBytes() > maxBytes) {
      values.clear();
    }
  }

  void retainSiblings(List<Version> siblings) {
    values.keySet().retainAll(siblings.stream().map(Version::dot).collect(Collectors.toSet()));
  }

  private long getValueBytes() {
    return values.values().stream().mapToLong(Version::valueLength).sum();
  }

  KeyState attachValues(KeyState metadata) {
    return StateParts.attachValues(metadata, values::get);
  }

  ReadResult attachValues(ReadResult result) {
    return new ReadResult(
        result.context(),
        result.siblings().stream().map(it -> StateParts.attachValue(it, values::get)).toList(),
        result.source(),
        result.time());
  }

  List<Dot> listDots() {
    return List.copyOf(values.keySet());
  }

  /** Returns the metadata that each node has sent last. */
  Map<NodeId, KeyState> getCopies() {
    return copies;
  }
}
