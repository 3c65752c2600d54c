package dev.weir.core.request.quorum;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicas' pages of one key range, which all start at the same position. */
public final class QuorumPages {
  /**
   * The join of the pages.
   *
   * @param omittedKey the last key of {@code page} if a replica omitted its state; it then has no
   *     entry
   */
  public record Merged(KeyPage page, @Nullable Key omittedKey) {
    /** Returns the entries before {@code key}, which becomes the omitted key. */
    public Merged omitKey(Key key) {
      return new Merged(
          new KeyPage(page.entries().stream().takeWhile(it -> !it.key().equals(key)).toList(), key),
          key);
    }
  }

  private final Comparator<Key> scanOrder;
  private final Map<NodeId, ReplicaPage> pagesByNode = new LinkedHashMap<>();

  public QuorumPages(Comparator<Key> scanOrder) {
    this.scanOrder = scanOrder;
  }

  /** Replaces an earlier page of {@code node}. Its entries are in scan order. */
  public void addPage(NodeId node, ReplicaPage page) {
    pagesByNode.put(node, page);
  }

  public void removePage(NodeId node) {
    pagesByNode.remove(node);
  }

  public List<KeyPage> listPages() {
    return pagesByNode.values().stream().map(ReplicaPage::page).toList();
  }

  /** Returns the key up to which every replica has reported, or null for the end of the range. */
  public @Nullable Key findLastKey() {
    return listPages().stream()
        .map(KeyPage::lastKey)
        .filter(Objects::nonNull)
        .min(scanOrder)
        .orElse(null);
  }

  /** Returns a watermark to which the join is complete. */
  public long getWatermarkMs() {
    return pagesByNode.values().stream().mapToLong(ReplicaPage::watermarkMs).max().orElse(0);
  }

  /** Joins the pages up to {@link #findLastKey}. */
  public Merged mergePages() {
    Key lastKey = findLastKey();
    var statesByKey = new TreeMap<Key, KeyState>(scanOrder);
    boolean omitsLastKey = false;
    for (ReplicaPage reply : pagesByNode.values()) {
      omitsLastKey |= reply.omitsLastKey() && Objects.equals(reply.page().lastKey(), lastKey);
      for (KeyEntry entry : reply.page().entries()) {
        if (lastKey == null || scanOrder.compare(entry.key(), lastKey) <= 0) {
          statesByKey.merge(entry.key(), entry.state(), KeyState::merge);
        }
      }
    }
    List<KeyEntry> entries = new ArrayList<>(statesByKey.size());
    statesByKey.forEach((key, state) -> entries.add(new KeyEntry(key, state)));
    var merged = new Merged(new KeyPage(entries, lastKey), null);
    return omitsLastKey && lastKey != null ? merged.omitKey(lastKey) : merged;
  }

  /** Lists each replica's state of {@code key}, which is a key of {@link #mergePages}. */
  public List<ReplicaCopy> listCopies(Key key) {
    var probe = new KeyEntry(key, KeyState.EMPTY);
    List<ReplicaCopy> copies = new ArrayList<>(pagesByNode.size());
    pagesByNode.forEach(
        (node, reply) -> {
          List<KeyEntry> entries = reply.page().entries();
          int index =
              Collections.binarySearch(
                  entries, probe, Comparator.comparing(KeyEntry::key, scanOrder));
          KeyState state = index < 0 ? KeyState.EMPTY : entries.get(index).state();
          copies.add(new ReplicaCopy(node, state, reply.watermarkMs()));
        });
    return copies;
  }
}
