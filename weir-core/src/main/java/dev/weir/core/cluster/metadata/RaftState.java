package dev.weir.core.cluster.metadata;

import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.persistence.RestoredRaftState;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a voter persists.
 *
 * @param snapshot the single chunk of the newest snapshot
 * @param entries the log after the snapshot
 */
public record RaftState(
    int term,
    @Nullable RaftMember votedFor,
    List<RaftMember> initialMembers,
    @Nullable SnapshotChunk snapshot,
    List<LogEntry> entries) {

  /** The end of a log. Raft ranks logs by it. */
  public record Position(int term, long index) implements Comparable<Position> {
    /** Below every log, even an empty one. */
    public static final Position NO_STATE = new Position(-1, -1);

    @Override
    public int compareTo(Position other) {
      return term != other.term
          ? Integer.compare(term, other.term)
          : Long.compare(index, other.index);
    }
  }

  /** The members as of the last log entry, committed or not. {@code members} includes learners. */
  public record Configuration(
      Collection<? extends RaftEndpoint> members, Collection<? extends RaftEndpoint> voting) {}

  public Position computePosition() {
    BaseLogEntry last = entries.isEmpty() ? snapshot : entries.get(entries.size() - 1);
    return last == null ? new Position(0, 0) : new Position(last.getTerm(), last.getIndex());
  }

  public Configuration computeConfiguration() {
    for (int i = entries.size() - 1; i >= 0; i--) {
      if (entries.get(i).getOperation() instanceof UpdateRaftGroupMembersOp change) {
        return new Configuration(change.getMembers(), change.getVotingMembers());
      }
    }
    if (snapshot == null) {
      return new Configuration(initialMembers, initialMembers);
    }
    RaftGroupMembersView members = snapshot.getGroupMembersView();
    return new Configuration(members.getMembers(), members.getVotingMembers());
  }

  public RaftState withVote(int newTerm, @Nullable RaftMember newVotedFor) {
    return new RaftState(newTerm, newVotedFor, initialMembers, snapshot, entries);
  }

  RaftState withLog(@Nullable SnapshotChunk newSnapshot, Stream<LogEntry> newEntries) {
    return new RaftState(term, votedFor, initialMembers, newSnapshot, newEntries.toList());
  }

  RestoredRaftState toRestoredState(RaftMember self) {
    var factory = new DefaultRaftModelFactory();
    List<RaftEndpoint> initial = List.copyOf(initialMembers);
    return new RestoredRaftState(
        factory
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(self)
            .setVoting(computeConfiguration().voting().contains(self))
            .build(),
        factory
            .createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(initial)
            .setVotingMembers(initial)
            .build(),
        factory.createRaftTermPersistentStateBuilder().setTerm(term).setVotedFor(votedFor).build(),
        snapshot == null
            ? null
            : factory
                .createSnapshotEntryBuilder()
                .setIndex(snapshot.getIndex())
                .setTerm(snapshot.getTerm())
                .setSnapshotChunks(List.of(snapshot))
                .setGroupMembersView(snapshot.getGroupMembersView())
                .build(),
        entries);
  }
}
