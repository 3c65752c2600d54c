package dev.weir.core.version;

import dev.weir.protocol.direct.StateSummary;

/** Summarizes a key's state for a direct read. */
public final class StateSummaries {
  private StateSummaries() {}

  /** The fields after the digest are those that {@link VersionVector#isReplacedBy} compares. */
  public static StateSummary summarizeState(Key key, KeyState state) {
    if (state.isEmpty()) {
      return StateSummary.EMPTY;
    }
    VersionVector vector = state.vector();
    long digest = vector.getHash();
    for (Version version : state.versions()) {
      digest += version.getHash(key);
    }
    if (vector.coverages.size() == 1
        && vector.floors.isEmpty()
        && vector.coverages.get(0) instanceof WriterCoverage coverage
        && coverage.entries.size() == 1
        && !coverage.entries.get(0).hasLimitedCoverBound()) {
      WriterEntry entry = coverage.entries.get(0);
      Dot dot = entry.dot();
      long writerHash = Key.HASHER.hashLongLongToLong(dot.actor().getHash(), dot.epoch());
      return new StateSummary(digest, writerHash, dot.sequence(), entry.boundMs());
    }
    return new StateSummary(digest, 0, 0, 0);
  }
}
