package dev.weir.core.ring;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weir.core.net.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The part of a view that concerns absent members.
 *
 * @param actions the latest ones, oldest first
 * @param purgeHeld whether a restore may still bring values that expired writes have replaced
 * @param unboundedHints whether a node that is no holder may have hints from before the upgrade
 * @param sameHostCopies whether both copies of a write may be on one host, because an earlier view
 *     had fewer than three hosts or assigned the two nodes to different ones
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record AbsenceState(
    List<Absence> absences,
    List<AutomaticAction> actions,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean purgeHeld,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unboundedHints,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sameHostCopies) {
  public static final AbsenceState EMPTY =
      new AbsenceState(List.of(), List.of(), false, false, false);

  /** Every view update carries the actions. */
  private static final int MAX_ACTION_COUNT = 16;

  public AbsenceState {
    absences = List.copyOf(Objects.requireNonNullElse(absences, List.of()));
    actions = Objects.requireNonNullElse(actions, List.of());
    actions = actions.stream().skip(Math.max(0, actions.size() - MAX_ACTION_COUNT)).toList();
  }

  public Optional<Absence> findAbsence(NodeId node) {
    return absences.stream().filter(absence -> absence.node().equals(node)).findFirst();
  }

  AbsenceState withUnboundedHints() {
    return new AbsenceState(absences, actions, purgeHeld, true, sameHostCopies);
  }

  AbsenceState withSameHostCopies() {
    return new AbsenceState(absences, actions, purgeHeld, unboundedHints, true);
  }

  Set<NodeId> listOverdueNodes() {
    return absences.stream()
        .filter(absence -> absence.phase() != Absence.Phase.WAITING)
        .map(Absence::node)
        .collect(Collectors.toUnmodifiableSet());
  }

  Set<NodeId> listWithdrawnNodes() {
    return absences.stream()
        .filter(Absence::withdrawn)
        .map(Absence::node)
        .collect(Collectors.toUnmodifiableSet());
  }

  public boolean hasPhase(NodeId node, Absence.Phase phase) {
    return findAbsence(node).filter(absence -> absence.phase() == phase).isPresent();
  }

  /** Returns whether too many replicas are absent for the final sync of a transfer. */
  public boolean lacksQuorum(Placement placement) {
    return placement.replicas().stream()
            .filter(node -> findAbsence(node).map(Absence::degraded).orElse(true))
            .count()
        < Placement.QUORUM_SIZE;
  }
}
