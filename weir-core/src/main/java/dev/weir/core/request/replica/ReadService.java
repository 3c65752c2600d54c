package dev.weir.core.request.replica;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol.Read;
import dev.weir.core.request.replica.ReplicaProtocol.ReadReply;
import dev.weir.core.request.replica.ReplicaProtocol.ReadStatus;
import dev.weir.core.request.replica.ReplicaProtocol.ValueRead;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers coordinators' reads of one key from a {@link Replica}. Thread ownership: the event loop.
 */
final class ReadService {
  private final NodeContext context;
  private final Replica replica;
  private final ReadProgressReporter readProgress;

  ReadService(NodeContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.readProgress = new ReadProgressReporter(context);
  }

  void start() {
    context.messenger().register(ReplicaProtocol.READ, this::handleRead);
    context.messenger().register(ReplicaProtocol.LIVE_READ, this::handleRead);
    context.rpc().registerQuery(ReplicaProtocol.READ_VALUES, this::handleValueRead);
  }

  private void handleRead(NodeId coordinator, Read read) {
    readProgress.recordStart(coordinator);
    if (replica.findPlacement(coordinator, read.partitionIndex()) == null) {
      sendReadFailure(coordinator, read, ReplicaProtocol.NO_EPOCH);
    } else if (!read.allowsStale()
        && replica.getReadStatus(read.partitionIndex()) == ReadStatus.NOT_CAUGHT_UP) {
      // The coordinator would discard the values, and it asks several times for each read.
      long epoch = replica.getReplyEpoch(read.partitionIndex());
      sendReadReply(coordinator, read, epoch, ReadStatus.NOT_CAUGHT_UP, 0, KeyState.EMPTY);
    } else {
      replica.countRead();
      runReadStep(coordinator, read, () -> startRead(coordinator, read));
    }
  }

  /** A read changes no replicated state, so an exception in {@code step} fails that read alone. */
  private void runReadStep(NodeId coordinator, Read read, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      context.loop().reportRequestFailure("replica read", e);
      sendReadFailure(coordinator, read, ReplicaProtocol.NO_EPOCH);
    }
  }

  private void startRead(NodeId coordinator, Read read) {
    int partitionIndex = read.partitionIndex();
    // Both conditions must hold throughout the read, or its state could predate them.
    long startEpoch = replica.getReplyEpoch(partitionIndex);
    ReadStatus startStatus = replica.getReadStatus(partitionIndex);
    long startWatermarkMs = replica.getCompleteTimeMs(partitionIndex);
    Consumer<@Nullable KeyState> finishRead =
        state -> {
          long epoch =
              replica.getReplyEpoch(partitionIndex) == startEpoch
                  ? startEpoch
                  : ReplicaProtocol.NO_EPOCH;
          if (state == null) {
            sendReadFailure(coordinator, read, epoch);
            return;
          }
          long watermarkMs = replica.getReadWatermarkMs(partitionIndex, startWatermarkMs);
          ReadStatus status =
              replica.getReadStatus(partitionIndex) == startStatus
                  ? startStatus
                  : ReadStatus.NOT_CAUGHT_UP;
          sendReadReply(coordinator, read, epoch, status, watermarkMs, state);
        };
    replica.readKey(
        partitionIndex,
        read.key(),
        read.maxValueBytes(),
        read.createValueFilter(),
        state -> runReadStep(coordinator, read, () -> finishRead.accept(state)));
  }

  private static MessageType<ReadReply> selectReplyType(Read read, KeyState state) {
    if (read.time() != null && !state.isEmpty()) {
      return ReplicaProtocol.LIVE_READ_REPLY;
    }
    return state.getValueBytes() > ReplicaProtocol.MAX_SMALL_READ_REPLY_BYTES
        ? ReplicaProtocol.LARGE_READ_REPLY
        : ReplicaProtocol.READ_REPLY;
  }

  private void sendReadFailure(NodeId coordinator, Read read, long epoch) {
    sendReadReply(coordinator, read, epoch, ReadStatus.FAILED, 0, KeyState.EMPTY);
  }

  /** The store omits values by the size of {@code storedState}, so the reply must do the same. */
  private void sendReadReply(
      NodeId coordinator,
      Read read,
      long epoch,
      ReadStatus status,
      long watermarkMs,
      KeyState storedState) {
    long costBytes = storedState.getCostBytes();
    long omittedBytes = read.time() == null && costBytes > read.maxValueBytes() ? costBytes : 0;
    KeyState state = omittedBytes > 0 ? KeyState.EMPTY : storedState;
    var reply = new ReadReply(read.requestId(), epoch, status, watermarkMs, state, omittedBytes);
    context.messenger().send(coordinator, selectReplyType(read, state), reply);
    readProgress.recordReply(coordinator);
  }

  private CompletableFuture<KeyState> handleValueRead(NodeId coordinator, ValueRead read) {
    Placement placement = replica.findPlacement(coordinator, read.key());
    if (placement == null) {
      throw new OperationException("this node or coordinator=" + coordinator + " is not a member");
    }
    Set<Dot> dots = Set.copyOf(read.dots());
    Predicate<Version> isRequested = version -> dots.contains(version.dot());
    var loaded = new CompletableFuture<Optional<KeyState>>();
    context
        .store()
        .read(
            placement.partitionIndex(),
            read.key(),
            ValueRead.MAX_VALUE_BYTES,
            isRequested,
            state -> loaded.complete(Optional.ofNullable(state)));
    return loaded.thenApply(
        result -> {
          KeyState state =
              result.orElseThrow(() -> new OperationException("the store's read failed"));
          return StateParts.isolateVersions(
              state,
              state.versions().stream().filter(isRequested.and(it -> it.value() != null)).toList());
        });
  }
}
