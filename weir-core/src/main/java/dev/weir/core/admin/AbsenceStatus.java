package dev.weir.core.admin;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An absent member, for operators.
 *
 * @param phase the lower-case name of an {@link Absence.Phase}
 * @param obstacle why the restoration of its copies is suspended, or null
 */
public record AbsenceStatus(String node, long absentMs, String phase, @Nullable String obstacle) {
  static List<AbsenceStatus> listAbsences(ClusterView view, long stampMs) {
    return view.getControl().absence().absences().stream()
        .map(
            absence ->
                new AbsenceStatus(
                    absence.node().name(),
                    Math.max(0, stampMs - absence.sinceMs()),
                    absence.phase().name().toLowerCase(Locale.ROOT),
                    describeObstacle(absence)))
        .toList();
  }

  /** Returns the end of a sentence about the copies of {@code node}. */
  static String describeRestoration(ClusterView view, NodeId node) {
    return view.getControl()
        .absence()
        .findAbsence(node)
        .map(
            absence ->
                switch (absence.phase()) {
                  case RESTORING -> ", which are being restored on other nodes";
                  case SUSPENDED ->
                      ", whose restoration on other nodes is suspended because "
                          + describeObstacle(absence);
                  case WAITING, RESTORED, FENCED -> "";
                })
        .orElse("");
  }

  private static @Nullable String describeObstacle(Absence absence) {
    return absence.obstacle() == null ? null : absence.obstacle().getDescription();
  }
}
