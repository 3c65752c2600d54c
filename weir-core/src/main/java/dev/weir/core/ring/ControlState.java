package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import java.util.List;

/** The part of a view that only ring changes use. */
public record ControlState(List<Voter> voters, long nextTransferId, HangFault hangFault) {
  public static final ControlState EMPTY = new ControlState(List.of(), 1, HangFault.NONE);

  public ControlState {
    voters = List.copyOf(voters);
  }

  public boolean isVoter(NodeId node) {
    return voters.stream().anyMatch(voter -> voter.node().equals(node));
  }
}
