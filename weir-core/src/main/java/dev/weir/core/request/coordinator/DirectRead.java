package dev.weir.core.request.coordinator;

import dev.weir.core.context.NodeContext;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StateSummaries;
import dev.weir.core.version.Version;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.direct.DirectReply;
import dev.weir.protocol.direct.DirectRole;
import dev.weir.protocol.direct.ReplicaAck;
import dev.weir.protocol.direct.StateSummary;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One replica's part of a direct read. Its reply has a vote only if that held throughout. */
final class DirectRead extends Operation<DirectReply<ReadResult>> {
  private static final DirectReply<ReadResult> UNCOUNTED =
      new DirectReply<>(ReplicaAck.NONE, StateSummary.EMPTY, null);

  private final DirectService service;
  private final NodeContext context;
  private final DirectRole role;
  private final int partitionIndex;
  private final long startVote;
  private final long replyVote;
  private final long startWatermarkMs;
  private ReadBudget.@Nullable Reservation reservation;

  DirectRead(DirectService service, Start<DirectReply<ReadResult>> start, DirectRole role) {
    super(service.coordinator.dispatcher, start);
    this.service = service;
    this.role = role;
    context = dispatcher.context;
    partitionIndex = placement.partitionIndex();
    startVote = service.votes.getVote(partitionIndex);
    replyVote = service.votes.getReadVote(placement);
    startWatermarkMs = service.replica.getCompleteTimeMs(partitionIndex);
  }

  void start() {
    long maxValueBytes =
        switch (role) {
          case PRIMARY ->
              ReadBudget.getUnreservedLimitBytes(service.readAdmission.getActiveCount());
          case SECONDARY, FALLBACK -> 0;
          case BOUNDED, FETCH -> ReadBudget.MIN_UNRESERVED_LIMIT_BYTES;
        };
    service.readAdmission.acquire(0);
    if (startVote == ReplicaAck.NONE) {
      succeed(UNCOUNTED);
    } else {
      service.replica.countRead();
      dispatcher.registerOperation(this);
      runStep(() -> readStore(maxValueBytes, version -> true));
    }
  }

  /** A read changes no state, so an exception in {@code step} fails that read alone. */
  private void runStep(Runnable step) {
    try {
      if (isActive()) {
        step.run();
      }
    } catch (RuntimeException e) {
      failWithInternalError("direct read", e);
    }
  }

  private void readStore(long maxValueBytes, Predicate<Version> isSelected) {
    service.replica.readKey(
        partitionIndex,
        key,
        maxValueBytes,
        isSelected,
        state -> runStep(() -> handleState(state, maxValueBytes)));
  }

  private void readLiveValues() {
    readStore(
        Objects.requireNonNull(reservation).getSizeBytes(), context.stamps().getReadTime()::isLive);
  }

  private void handleState(@Nullable KeyState state, long maxValueBytes) {
    if (state == null) {
      expire();
    } else if (service.votes.getVote(partitionIndex) != startVote
        || !context.clock().isConfirmed()) {
      succeed(UNCOUNTED);
    } else if (reservation != null) {
      // A coordinator answers for a key that is too large, or has outgrown the reservation.
      ReadResult result = createResult(state);
      succeed(result.isLoaded() ? createReply(state, result) : UNCOUNTED);
    } else if (state.getCostBytes() > maxValueBytes && role == DirectRole.PRIMARY) {
      reservation =
          service.coordinator.readBudget.reserve(
              state.getCostBytes(),
              () -> runStep(this::readLiveValues),
              () -> fail(ErrorCode.OVERLOADED, ReadBudget.OVERLOAD_MESSAGE));
    } else {
      ReadResult result = state.getCostBytes() > maxValueBytes ? null : createResult(state);
      succeed(createReply(state, result));
    }
  }

  private DirectReply<ReadResult> createReply(KeyState state, @Nullable ReadResult result) {
    return new DirectReply<>(replyVote, StateSummaries.summarizeState(key, state), result);
  }

  private ReadResult createResult(KeyState state) {
    long watermarkMs = service.replica.getReadWatermarkMs(partitionIndex, startWatermarkMs);
    ReadTime time = context.stamps().getReadTime();
    return ReadResult.of(
        dispatcher.contextIssuer, key, state, watermarkMs, time, ReadSource.QUORUM);
  }

  @Override
  void advance(long nowNanos) {}

  @Override
  void expire() {
    fail(ErrorCode.UNAVAILABLE, LocalRead.describeFailure(context));
  }

  @Override
  void releaseResources() {
    service.readAdmission.release(0);
    if (reservation != null) {
      reservation.release();
    }
  }
}
