package dev.weir.core.request.feed;

import dev.weir.core.request.feed.ChangeProtocol.Change;
import dev.weir.core.request.feed.ChangeProtocol.Listing;
import dev.weir.core.version.Key;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Selects the keys of one page from the heads of several listings. It merges them by stamp, so that
 * the three entries of a write usually fall in one page. No guarantee depends on the selection.
 */
final class PageSelection {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** A node that is this far behind most others lists mostly what they have delivered. */
  private static final long MIN_LAG_MS = 500;

  /** Such nodes get this fraction of a page, and what the others leave. */
  private static final int LAGGING_DIVISOR = 4;

  private record Head(Listing listing, int index) {
    Change getChange() {
      return listing.changes().get(index);
    }
  }

  private final Set<Key> keys = new LinkedHashSet<>();
  private long pageBytes;

  /** The limit excludes the largest key, or a large key with many entries would fill every page. */
  private long largestKeyBytes;

  private PageSelection() {}

  static Set<Key> selectKeys(Collection<Listing> listings, int maxKeyCount) {
    long[] stampsMs =
        listings.stream().mapToLong(PageSelection::getFirstStampMs).sorted().toArray();
    long minStampMs = stampsMs[stampsMs.length / 2] - MIN_LAG_MS;
    Map<Boolean, List<Listing>> byLag =
        listings.stream()
            .filter(listing -> !listing.changes().isEmpty())
            .collect(Collectors.groupingBy(listing -> getFirstStampMs(listing) < minStampMs));
    int reservedShare = byLag.containsKey(true) ? 1 : 0;
    var selection = new PageSelection();
    selection.mergeListings(
        byLag.getOrDefault(false, List.of()),
        maxKeyCount - reservedShare * maxKeyCount / LAGGING_DIVISOR,
        MAX_PAGE_BYTES - reservedShare * MAX_PAGE_BYTES / LAGGING_DIVISOR);
    selection.mergeListings(byLag.getOrDefault(true, List.of()), maxKeyCount, MAX_PAGE_BYTES);
    return selection.keys;
  }

  private static long getFirstStampMs(Listing listing) {
    return listing.changes().isEmpty() ? Long.MAX_VALUE : listing.changes().get(0).stampMs();
  }

  private void mergeListings(List<Listing> listings, int maxKeyCount, int maxBytes) {
    var heads = new PriorityQueue<Head>(Comparator.comparingLong(it -> it.getChange().stampMs()));
    listings.forEach(listing -> heads.add(new Head(listing, 0)));
    while (!heads.isEmpty() && keys.size() < maxKeyCount) {
      Head head = heads.remove();
      Change change = head.getChange();
      if (!keys.contains(change.key())) {
        long keyBytes = (long) change.key().getBytes().length + change.valueBytes();
        if (pageBytes + keyBytes - Math.max(largestKeyBytes, keyBytes) >= maxBytes) {
          continue; // Another listing may go on with smaller keys.
        }
        keys.add(change.key());
        pageBytes += keyBytes;
        largestKeyBytes = Math.max(largestKeyBytes, keyBytes);
      }
      if (head.index + 1 < head.listing.changes().size()) {
        heads.add(new Head(head.listing, head.index + 1));
      } else if (head.listing.hasMore()) {
        return;
      }
    }
  }
}
