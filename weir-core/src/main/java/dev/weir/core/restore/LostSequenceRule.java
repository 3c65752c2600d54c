package dev.weir.core.restore;

import dev.weir.core.migration.LegacyProofs;
import dev.weir.core.version.Actor;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Marker;
import dev.weir.core.version.OriginMapper;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriterCoverage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the {@link ClusterOrigin#branch} of each imported writer. A cluster that has lost a
 * marker accepts a restart below it, which that marker would remove in a merge.
 *
 * <p>Invariant: a restore adds no marker to branch 0 of this cluster, so the restart also survives
 * a restore on a replica that has missed it.
 */
final class LostSequenceRule {
  private final KeyState imported;
  private final KeyState current;
  private final Map<Actor, List<WriterCoverage>> importedByTarget = new HashMap<>();

  private LostSequenceRule(KeyState imported, KeyState current) {
    this.imported = imported;
    this.current = current;
  }

  static KeyState assignBranches(KeyState imported, KeyState current) {
    var rule = new LostSequenceRule(imported, current);
    Map<Actor, ClusterOrigin> movedOrigins = new HashMap<>();
    for (Coverage coverage : imported.vector().getCoverages()) {
      if (coverage instanceof WriterCoverage writer && !LegacyProofs.isLegacyEntry(writer)) {
        Actor target = rule.selectTarget(writer);
        rule.importedByTarget.computeIfAbsent(target, unused -> new ArrayList<>()).add(writer);
        if (!target.equals(writer.actor())) {
          movedOrigins.put(writer.actor(), target.origin());
        }
      }
    }
    return movedOrigins.isEmpty()
        ? imported
        : OriginMapper.moveActors(
                imported, it -> movedOrigins.getOrDefault(it.actor(), it.actor().origin()))
            .applyFloors(imported.vector().getFloors());
  }

  private Actor selectTarget(WriterCoverage writer) {
    Actor target = writer.actor();
    if (target.origin().isLocal()) {
      Coverage known = current.vector().findCoverage(target);
      if (known != null && known.merge(writer).equals(known)) {
        return target;
      }
      target = shiftBranch(target, -1);
    }
    int step = Integer.signum(target.origin().branch());
    if (step == 0) {
      step = restartsBelowCurrent(writer, target) ? 1 : -1;
    }
    while (hasConflict(writer, target)) {
      target = shiftBranch(target, step);
    }
    return target;
  }

  private boolean hasConflict(WriterCoverage writer, Actor target) {
    return restartsBelowCurrent(writer, target)
        || (current.vector().findCoverage(target) instanceof WriterCoverage known
            && restartsBelow(current, known, writer, /* ignoresBounds= */ false))
        || importedByTarget.getOrDefault(target, List.of()).stream()
            .anyMatch(
                it ->
                    restartsBelow(imported, writer, it, /* ignoresBounds= */ false)
                        || restartsBelow(imported, it, writer, /* ignoresBounds= */ false));
  }

  /** A restart that has its own branch stays there, so that its later writes replace it. */
  private boolean restartsBelowCurrent(WriterCoverage writer, Actor target) {
    boolean hasNextBranch =
        target.origin().branch() >= 0
            && current.vector().findCoverage(shiftBranch(target, 1)) != null;
    return current.vector().findCoverage(target) instanceof WriterCoverage known
        && restartsBelow(imported, writer, known, hasNextBranch);
  }

  /**
   * Returns whether {@code higher} would cover a later write of {@code lower}, which is in {@code
   * state}. A horizon trails its stamp by seconds, so two requests that raced are no restart.
   */
  private static boolean restartsBelow(
      KeyState state, WriterCoverage lower, WriterCoverage higher, boolean ignoresBounds) {
    Marker last = lower.getMarkers().get(lower.getMarkers().size() - 1);
    Version version = state.findVersion(last.dot());
    long timeMs = version == null ? last.timestampMs() : version.horizonMs();
    return higher.getMarkers().stream()
        .filter(it -> it.dot().comparePosition(last.dot()) > 0)
        .anyMatch(it -> it.timestampMs() < timeMs && (ignoresBounds || timeMs <= it.boundMs()));
  }

  private static Actor shiftBranch(Actor actor, int step) {
    return actor.withOrigin(actor.origin().withBranch(actor.origin().branch() + step));
  }
}
