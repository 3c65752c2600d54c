package dev.weir.core.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.weir.core.ring.Voter;
import io.microraft.RaftEndpoint;

/** A {@link Voter} as MicroRaft sees it. */
public record RaftMember(Voter voter) implements RaftEndpoint {
  @Override
  @JsonIgnore
  public Object getId() {
    return voter.node() + "@" + voter.generation();
  }

  public static Voter toVoter(RaftEndpoint endpoint) {
    return ((RaftMember) endpoint).voter();
  }
}
