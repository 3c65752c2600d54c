package dev.weir.core.ring;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weir.core.net.NodeId;
import dev.weir.core.user.UserTable;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The part of a view that only ring changes use.
 *
 * @param replacementCounts by name: how often an operator has given it to another process
 * @param lossEpoch a stamp above the end of every acknowledged data loss, or 0
 * @param displacedProcesses the {@linkplain dev.weir.core.net.NodeDescriptor#toProcessId ids} of
 *     the latest members that lost their name without the data loss check, oldest first
 * @param users {@link ViewCodec} encodes them separately, and only if they have changed
 */
public record ControlState(
    List<Voter> voters,
    long nextTransferId,
    HangFault hangFault,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> replacementCounts,
    ProtocolState protocol,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lossEpoch,
    AbsenceState absence,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<NodeId> displacedProcesses,
    @JsonIgnore UserTable users) {

  /** Every view update carries the ids. */
  private static final int MAX_DISPLACED_COUNT = 64;

  public static final ControlState EMPTY = new ControlState(List.of(), 1, HangFault.NONE);

  public ControlState {
    voters = List.copyOf(voters);
    // These fields are absent from the views that earlier releases stored.
    replacementCounts =
        Collections.unmodifiableMap(
            new TreeMap<>(Objects.requireNonNullElse(replacementCounts, Map.of())));
    protocol = Objects.requireNonNullElse(protocol, ProtocolState.FIRST);
    absence = Objects.requireNonNullElse(absence, AbsenceState.EMPTY);
    users = Objects.requireNonNullElse(users, UserTable.EMPTY);
    displacedProcesses = Objects.requireNonNullElse(displacedProcesses, List.of());
    displacedProcesses =
        displacedProcesses.stream()
            .skip(Math.max(0, displacedProcesses.size() - MAX_DISPLACED_COUNT))
            .toList();
  }

  public ControlState(List<Voter> voters, long nextTransferId, HangFault hangFault) {
    this(
        voters,
        nextTransferId,
        hangFault,
        Map.of(),
        ProtocolState.CURRENT,
        0,
        AbsenceState.EMPTY,
        List.of(),
        UserTable.EMPTY);
  }

  public ControlState withProtocol(ProtocolState newProtocol) {
    return new ControlState(
        voters,
        nextTransferId,
        hangFault,
        replacementCounts,
        newProtocol,
        lossEpoch,
        absence,
        displacedProcesses,
        users);
  }

  public ControlState withUsers(UserTable newUsers) {
    return new ControlState(
        voters,
        nextTransferId,
        hangFault,
        replacementCounts,
        protocol,
        lossEpoch,
        absence,
        displacedProcesses,
        newUsers);
  }

  public int getReplacementCount(NodeId node) {
    return replacementCounts.getOrDefault(node.name(), 0);
  }

  public boolean isVoter(NodeId node) {
    return voters.stream().anyMatch(voter -> voter.node().equals(node));
  }
}
