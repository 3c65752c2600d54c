package dev.weir.core.version;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Dates the entries of one writer id in {@code state}, also those of earlier releases. */
public final class EntryExpiry {
  /** The entries of one write share these, in every origin. */
  private record WriteId(long epoch, long sequence, long timestampMs) {
    WriteId(WriterEntry entry) {
      this(entry.dot().epoch(), entry.dot().sequence(), entry.timestampMs());
    }
  }

  private final KeyState state;
  private final Map<WriteId, Long> recordedTimesMs = new HashMap<>();
  private final Map<WriteId, Long> originalBoundsMs = new HashMap<>();

  public EntryExpiry(KeyState state) {
    this.state = state;
  }

  /**
   * Returns the wall time at which the value of {@code entry} expires. If nothing records it, that
   * is its original bound, at which its cluster still refused a restart, unless its stamp clock
   * leads wall time.
   */
  long getExpiryTimeMs(WriterEntry entry) {
    if (entry.expiresAtMs() != WriterEntry.NO_EXPIRY_TIME) {
      return entry.expiresAtMs();
    }
    if (entry.boundMs() == Bounds.PERMANENT) {
      return Version.NEVER_EXPIRES;
    }
    indexEntries(entry);
    var id = new WriteId(entry);
    return recordedTimesMs.getOrDefault(id, originalBoundsMs.getOrDefault(id, entry.boundMs()));
  }

  private void indexEntries(WriterEntry entry) {
    if (originalBoundsMs.isEmpty()) {
      Actor actor = entry.dot().actor();
      List<Coverage> coverages = new ArrayList<>(state.vector().listOtherOrigins(actor));
      coverages.add(state.vector().findCoverage(actor));
      coverages.forEach(it -> ((WriterCoverage) it).entries.forEach(this::indexEntry));
    }
  }

  /** A restore by release 0.3.0 raised a bound, and kept the original as another entry's digest. */
  private void indexEntry(WriterEntry entry) {
    var id = new WriteId(entry);
    long digest = entry.dot().digest();
    boolean isBoundDot =
        digest > entry.timestampMs()
            && digest <= entry.boundMs()
            && entry.boundMs() != Bounds.PERMANENT;
    originalBoundsMs.merge(id, isBoundDot ? digest : entry.boundMs(), Math::min);
    Version version = state.findVersion(entry.dot());
    long expiresAtMs = version == null ? entry.expiresAtMs() : version.expiresAtMs();
    if (expiresAtMs != WriterEntry.NO_EXPIRY_TIME && expiresAtMs != Version.NEVER_EXPIRES) {
      recordedTimesMs.merge(id, expiresAtMs, Math::max);
    }
  }
}
