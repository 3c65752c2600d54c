package dev.weir.core.cluster.metadata;

import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.runtime.Futures;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * MicroRaft's store, kept in memory and written to one blob in the background.
 *
 * <p>MicroRaft assumes that a flush is durable on return. That stays sound because every outgoing
 * message passes {@link #runWhenDurable}: no other node sees the effect of a state that a crash
 * could lose, and a commit needs another node's reply.
 */
public final class RaftStorage implements RaftStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftStorage.class);
  private static final String BLOB_NAME = "metadata-log-1";
  private static final Codec<RaftState> CODEC = RaftJson.createCodec(RaftState.class);
  private static final long RETRY_MS = 1_000;

  /** A stalled disk drops further messages, which Raft tolerates. */
  private static final int MAX_WAITING_COUNT = 64;

  private record WaitingTask(long version, Runnable task) {}

  private final NodeContext context;
  private final Deque<WaitingTask> waiting = new ArrayDeque<>();
  private @Nullable RaftState state;
  private long version;
  private long durableVersion;
  private boolean writing;

  public RaftStorage(NodeContext context) {
    this.context = context;
    byte[] blob = context.blobs().get(BLOB_NAME);
    this.state = blob == null ? null : CODEC.fromBytes(blob);
  }

  /** Returns null if this data directory has never belonged to a voter. */
  public @Nullable RaftState getState() {
    return state;
  }

  public void setState(RaftState newState) {
    state = newState;
    version++;
    if (!writing) {
      writing = true;
      // A later task, so that the changes of one MicroRaft step are written atomically.
      context.loop().execute(this::writeState);
    }
  }

  /** Runs {@code task} once the present state is durable, or never. */
  void runWhenDurable(Runnable task) {
    if (durableVersion == version) {
      task.run();
    } else if (waiting.size() < MAX_WAITING_COUNT) {
      waiting.addLast(new WaitingTask(version, task));
    }
  }

  /** Completes once the present state is durable. */
  public CompletableFuture<Void> awaitDurable() {
    var durable = new CompletableFuture<Void>();
    if (durableVersion == version) {
      durable.complete(null);
    } else {
      waiting.addLast(new WaitingTask(version, () -> durable.complete(null)));
    }
    return durable;
  }

  private void writeState() {
    long writtenVersion = version;
    Futures.handleOutcome(
        context.loop(),
        context.blobs().put(BLOB_NAME, CODEC.toBytes(requireState())),
        unused -> {
          durableVersion = writtenVersion;
          while (!waiting.isEmpty() && waiting.getFirst().version() <= durableVersion) {
            waiting.removeFirst().task().run();
          }
          writing = version > durableVersion;
          if (writing) {
            writeState();
          }
        },
        failure -> {
          LOGGER.error("cannot persist the metadata log: {}", failure.getMessage());
          context.loop().scheduleMillis(RETRY_MS, this::writeState);
        });
  }

  private RaftState requireState() {
    return Objects.requireNonNull(state);
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {
    setState(requireState().withVote(term.getTerm(), (RaftMember) term.getVotedFor()));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    RaftState old = requireState();
    setState(old.withLog(old.snapshot(), Stream.concat(old.entries().stream(), entries.stream())));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    RaftState old = requireState();
    setState(
        old.withLog(chunk, old.entries().stream().filter(it -> it.getIndex() > chunk.getIndex())));
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    RaftState old = requireState();
    setState(
        old.withLog(old.snapshot(), old.entries().stream().filter(it -> it.getIndex() < index)));
  }

  /** {@link #persistSnapshotChunk} has already dropped them. */
  @Override
  public void truncateLogEntriesUntil(long index) {}

  /** Applies to incomplete snapshots, and a snapshot of one chunk is always complete. */
  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  /** The identity comes from the view, and the role from the log. */
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  /** {@code VoterRecovery} has stored them before MicroRaft starts. */
  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  /** Every change schedules its own write. */
  @Override
  public void flush() {}
}
