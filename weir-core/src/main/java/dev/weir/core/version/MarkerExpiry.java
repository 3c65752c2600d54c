package dev.weir.core.version;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Dates the markers of one writer id in {@code state}, also those of earlier releases. */
public final class MarkerExpiry {
  /** The markers of one write share these, in every origin. */
  private record WriteId(long epoch, long sequence, long timestampMs) {
    WriteId(WriterEntry marker) {
      this(marker.dot().epoch(), marker.dot().sequence(), marker.timestampMs());
    }
  }

  private final KeyState state;
  private final Map<WriteId, Long> recordedTimesMs = new HashMap<>();
  private final Map<WriteId, Long> originalBoundsMs = new HashMap<>();

  public MarkerExpiry(KeyState state) {
    this.state = state;
  }

  /**
   * Returns the wall time at which the value of {@code marker} expires. If nothing records it, that
   * is its original bound, at which its cluster still refused a restart, unless its stamp clock
   * leads wall time.
   */
  long getExpiryTimeMs(WriterEntry marker) {
    if (marker.expiresAtMs() != WriterEntry.NO_EXPIRY_TIME) {
      return marker.expiresAtMs();
    }
    if (marker.boundMs() == Bounds.PERMANENT) {
      return Version.NEVER_EXPIRES;
    }
    indexMarkers(marker);
    var id = new WriteId(marker);
    return recordedTimesMs.getOrDefault(id, originalBoundsMs.getOrDefault(id, marker.boundMs()));
  }

  private void indexMarkers(WriterEntry marker) {
    if (originalBoundsMs.isEmpty()) {
      Actor actor = marker.dot().actor();
      List<Coverage> coverages = new ArrayList<>(state.vector().listOtherOrigins(actor));
      coverages.add(state.vector().findCoverage(actor));
      coverages.forEach(it -> ((WriterCoverage) it).markers.forEach(this::indexMarker));
    }
  }

  /**
   * A restore by release 0.3.0 raised a bound, and kept the original as another marker's digest.
   */
  private void indexMarker(WriterEntry marker) {
    var id = new WriteId(marker);
    long digest = marker.dot().digest();
    boolean isBoundDot =
        digest > marker.timestampMs()
            && digest <= marker.boundMs()
            && marker.boundMs() != Bounds.PERMANENT;
    originalBoundsMs.merge(id, isBoundDot ? digest : marker.boundMs(), Math::min);
    Version version = state.findVersion(marker.dot());
    long expiresAtMs = version == null ? marker.expiresAtMs() : version.expiresAtMs();
    if (expiresAtMs != WriterEntry.NO_EXPIRY_TIME && expiresAtMs != Version.NEVER_EXPIRES) {
      recordedTimesMs.merge(id, expiresAtMs, Math::max);
    }
  }
}
