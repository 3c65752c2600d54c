package dev.weir.server.resp;

import dev.weir.core.request.coordinator.DirectWriteBatch;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.WritePriority;
import dev.weir.protocol.direct.ClockSample;
import dev.weir.protocol.direct.DirectReply;
import dev.weir.protocol.direct.DirectRole;
import dev.weir.protocol.direct.FrameRecord;
import dev.weir.protocol.direct.ValueDictionary;
import dev.weir.protocol.direct.WriteFrame;
import dev.weir.protocol.direct.WriteFrameDecoder;
import dev.weir.protocol.direct.WriteFrameReply;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.DataService;
import dev.weir.server.data.RequestException;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code DIRECT.*} commands. They have no order among each other, so a write takes no key lock.
 * Each method returns a refusal, or null after it has taken over the call.
 *
 * <p>Thread ownership: the event loop only.
 */
record DirectCommands(DataCommands data, DataService service, DictionaryLimit dictionaryLimit) {
  private static final List<DirectRole> ROLES =
      List.of(DirectRole.PRIMARY, DirectRole.BOUNDED, DirectRole.SECONDARY, DirectRole.FETCH);

  @Nullable ReplyWriter startClockSample(Session session, Call call, byte[] version) {
    if (!Arguments.matchesKeyword(version, WriteFrame.PROTOCOL_VERSION)) {
      throw new RequestException(
          "expected version "
              + WriteFrame.PROTOCOL_VERSION
              + ", but found "
              + Arguments.quoteArgument(version));
    }
    service.checkNotDraining();

    service.getDirect().sampleClock(new Finisher<>(session, call, DirectCommands::describeSample));
    return null;
  }

  /** The dictionary serves only this connection's later frames, and is never sent to anyone. */
  ReplyWriter setDictionary(Session session, byte[] bytes) {
    session.dropDictionary();
    if (dictionaryLimit.isReached()) {
      return ReplyWriter.ofError(
          ErrorCode.OVERLOADED, "the node has " + DictionaryLimit.MAX_COUNT + " dictionaries");
    }
    try {
      session.setDictionary(ValueDictionary.parseBytes(bytes), dictionaryLimit);
    } catch (IllegalArgumentException e) {
      throw new RequestException(String.valueOf(e.getMessage()));
    }
    return ReplyWriter.OK;
  }

  /** A malformed frame is refused as a whole, before any of its records is stored. */
  @Nullable ReplyWriter startWrites(Session session, Call call, byte[] frame) {
    if (!data.admitWrite(session, call)) {
      return DataCommands.QUEUE_FULL;
    }
    var permitted = PermittedRecords.selectRecords(session.caller, decodeFrame(session, frame));
    FrameRecord[] records = permitted.getRecords();
    if (records.length == 0) {
      var reply = new WriteFrameReply();
      permitted.addDenialsBefore(0, reply);
      return ReplyWriter.ofBytes(reply.toByteArray());
    }
    var batch = new DirectWriteBatch(records.length);
    int primaryCount = 0;
    for (FrameRecord record : records) {
      primaryCount += service.getDirect().isPrimary(record.recipients()) ? 1 : 0;
      var key = new Key(record.key());
      service.getHotKeys().recordWrite(key);
      var request =
          new WriteRequest(
              key,
              record.compressedValue() == null ? record.value() : null,
              record.writer(),
              record.epoch(),
              record.sequence(),
              /* context= */ null,
              record.ttlSeconds(),
              /* hasEarlierCopy= */ false,
              record.latestKey() == null ? null : new Key(record.latestKey()),
              record.compressedValue(),
              WritePriority.NORMAL);
      batch.addWrite(request, record.time(), record.recipients());
    }
    Objects.requireNonNull(call.trace)
        .setKeys(records[0].key(), records.length)
        .setLocal(primaryCount);
    long receivedNanos = call.receipt.receivedNanos();
    service.recordFrame(
        records.length, records[records.length - 1].time().wallMs() - records[0].time().wallMs());
    session.replies.coalescer.startFrame();
    service
        .getDirect()
        .writeBatch(
            batch,
            receivedNanos,
            () -> {
              session.replies.releaseRequestBytes(call);
              session.replies.finishCall(call, describeResults(batch, permitted));
              session.replies.coalescer.finishFrame();
            });
    return null;
  }

  @Nullable ReplyWriter startRead(Session session, Call call, byte[][] arguments) {
    if (!data.admitCall(session, call)) {
      return DataCommands.QUEUE_FULL;
    }
    var key = new Key(arguments[1]);
    service.getHotKeys().recordRead(key);
    DirectRole role = parseRole(arguments[2]);
    Objects.requireNonNull(call.trace)
        .setLocal(role == DirectRole.SECONDARY || role == DirectRole.FETCH ? 0 : 1);
    session.sequencer.submitOperation(new Read(service, session, call, key, role));
    return null;
  }

  private static ReplyWriter describeResults(DirectWriteBatch batch, PermittedRecords permitted) {
    ErrorCode firstCode = batch.getErrorCode(0);
    if (firstCode != null && !permitted.hasDenials() && hasOneError(batch)) {
      return ReplyWriter.ofError(firstCode, batch.getErrorMessage(0));
    }
    var reply = new WriteFrameReply();
    for (int index = 0; index < batch.getCount(); index++) {
      permitted.addDenialsBefore(index, reply);
      ErrorCode code = batch.getErrorCode(index);
      if (code == null) {
        reply.addAck(batch.getAck(index));
      } else {
        reply.addError(code + " " + batch.getErrorMessage(index));
      }
    }
    permitted.addDenialsBefore(batch.getCount(), reply);
    return ReplyWriter.ofBytes(reply.toByteArray());
  }

  private static boolean hasOneError(DirectWriteBatch batch) {
    return IntStream.range(1, batch.getCount())
        .allMatch(
            index ->
                batch.getErrorCode(index) == batch.getErrorCode(0)
                    && batch.getErrorMessage(index).equals(batch.getErrorMessage(0)));
  }

  private static FrameRecord[] decodeFrame(Session session, byte[] frame) {
    try {
      return WriteFrameDecoder.decodeFrame(frame, session.getDictionary());
    } catch (IllegalArgumentException e) {
      throw new RequestException(String.valueOf(e.getMessage()));
    }
  }

  private static DirectRole parseRole(byte[] argument) {
    for (DirectRole role : ROLES) {
      if (Arguments.matchesKeyword(argument, role.name())) {
        return role;
      }
    }
    throw new RequestException(
        "expected one of " + ROLES + ", but found " + Arguments.quoteArgument(argument));
  }

  private static ReplyWriter describeSample(ClockSample sample) {
    return ReplyWriter.ofArray(
        ReplyWriter.ofInteger(sample.nodeHash()),
        ReplyWriter.ofInteger(sample.time().stampMs()),
        ReplyWriter.ofInteger(sample.time().horizonMs()),
        ReplyWriter.ofInteger(sample.time().wallMs()),
        ReplyWriter.ofInteger(sample.isDiskSlow() ? 1 : 0),
        ReplyWriter.ofInteger(sample.isStarved() ? 1 : 0));
  }

  private static CompositeReply describeReadReply(DirectReply<ReadResult> reply) {
    ReplyWriter result =
        reply.result() == null ? ReplyWriter.NULL : DataCommands.describeResult(reply.result());
    return visitor -> {
      visitor.accept((output, version) -> writeReadHeader(output, reply));
      result.visitParts(visitor);
    };
  }

  private static void writeReadHeader(ByteBuf output, DirectReply<ReadResult> reply) {
    RespWriter.writeArrayHeader(output, 6);
    RespWriter.writeInteger(output, reply.vote());
    RespWriter.writeInteger(output, reply.summary().digest());
    RespWriter.writeInteger(output, reply.summary().writerHash());
    RespWriter.writeInteger(output, reply.summary().sequence());
    RespWriter.writeInteger(output, reply.summary().boundMs());
  }

  /** Answers {@code call} with the result or the error. */
  private record Finisher<T>(Session session, Call call, Function<T, ReplyWriter> describer)
      implements ResultCallback<T> {
    @Override
    public void onSuccess(T result) {
      finishCall(describer.apply(result));
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      finishCall(ReplyWriter.ofError(code, message));
    }

    private void finishCall(ReplyWriter reply) {
      session.replies.releaseRequestBytes(call);
      session.replies.coalescer.sendReply(() -> session.replies.finishCall(call, reply));
    }
  }

  /** The sequencer's window bounds the memory of a connection's reads. */
  private static final class Read extends KeySequencer.Operation
      implements ResultCallback<DirectReply<ReadResult>> {
    private final DataService service;
    private final Session session;
    private final Call call;
    private final Key key;
    private final DirectRole role;

    Read(DataService service, Session session, Call call, Key key, DirectRole role) {
      super(key.getHash(), false);
      this.service = service;
      this.session = session;
      this.call = call;
      this.key = key;
      this.role = role;
    }

    @Override
    void start() {
      if (session.replies.isOpen()) {
        service.getDirect().read(key, role, call.receipt.receivedNanos(), this);
      } else {
        onFailure(ErrorCode.ERR, ABANDONED_MESSAGE);
      }
    }

    @Override
    boolean isExpired(long nowNanos) {
      return service.isExpired(call.receipt.receivedNanos(), nowNanos);
    }

    @Override
    public void onSuccess(DirectReply<ReadResult> reply) {
      boolean hasMemory = true;
      if (reply.result() != null) {
        long replyBytes = reply.result().estimateHeapBytes();
        hasMemory = session.replies.tryReserve(call, replyBytes);
        session.sequencer.recordResult(replyBytes);
      }
      finishRead(hasMemory ? describeReadReply(reply) : ReplyQueue.REPLIES_FULL);
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      finishRead(ReplyWriter.ofError(code, message));
    }

    private void finishRead(ReplyWriter reply) {
      session.replies.coalescer.sendReply(() -> session.replies.finishCall(call, reply));
      session.sequencer.finishOperation(this);
    }
  }
}
