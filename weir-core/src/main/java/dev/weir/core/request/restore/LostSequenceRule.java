package dev.weir.core.request.restore;

import dev.weir.core.migration.LegacyProofs;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.OriginMapper;

/**
 * Moves the restored markers that this cluster may have lost to a negative {@link
 * ClusterOrigin#branch}. There they refuse lower sequences only until the writer has restarted.
 *
 * <p>Invariant: a restore adds no marker to branch 0 of this cluster.
 */
final class LostSequenceRule {
  private static final ClusterOrigin LOST = ClusterOrigin.LOCAL.withBranch(-1);

  private LostSequenceRule() {}

  static KeyState assignBranches(KeyState imported, KeyState current) {
    if (imported.vector().getCoverages().stream().noneMatch(it -> mayBeLost(it, current))) {
      return imported;
    }
    return OriginMapper.moveActors(
            imported, it -> mayBeLost(it, current) ? LOST : it.actor().origin())
        .applyFloors(imported.vector().getFloors());
  }

  private static boolean mayBeLost(Coverage coverage, KeyState current) {
    if (!coverage.actor().isWriter()
        || !coverage.actor().origin().isLocal()
        || LegacyProofs.isLegacyEntry(coverage)) {
      return false;
    }
    Coverage known = current.vector().findCoverage(coverage.actor());
    return known == null || !known.merge(coverage).equals(known);
  }
}
