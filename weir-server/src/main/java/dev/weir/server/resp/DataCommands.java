package dev.weir.server.resp;

import static dev.weir.server.data.Arguments.matchesKeyword;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.FieldsKeyword;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.RespVersion;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.WriteOutcome;
import dev.weir.server.auth.Caller;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.DataBackend;
import dev.weir.server.data.FieldSelection;
import dev.weir.server.data.RequestException;
import dev.weir.server.data.WriteArguments;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The commands that read or write keys. Each method returns a refusal, or null after it has taken
 * over the call.
 *
 * <p>Thread ownership: the event loop only.
 */
final class DataCommands {
  private static final List<String> WRITE_OPTIONS =
      List.of("WRITER", "SEQ", "CONTEXT", "TTL", "EPOCH", "ATTEMPT", "LATEST", "PRIORITY");

  /** Bounds what an unordered connection, which gets no backpressure, can queue. */
  private static final int MAX_OPERATION_COUNT = 16_384;

  private static final long MAX_REQUEST_BYTES = 160 << 20;

  /**
   * A larger {@code KV.MGET} is slower than single reads, since it sends nothing before its end.
   */
  private static final long MAX_BATCH_RESULT_BYTES = 1 << 20;

  /** A sequence of 19 digits with its RESP framing. */
  private static final int MAX_SEQUENCE_BYTES = 26;

  private static final ReplyWriter HINTED = ReplyWriter.ofStatus(WriteOutcome.HINTED.name());
  static final ReplyWriter QUEUE_FULL =
      new Refusal("too many requests in flight on this connection");

  private final EventLoop loop;
  private final DataBackend backend;
  private final ProjectionQueue projections;

  /** Null if {@link #backend} keeps the order of the writes to a key. */
  private final @Nullable WriterQueues writerQueues;

  DataCommands(EventLoop loop, DataBackend backend) {
    this(loop, backend, null);
  }

  DataCommands(EventLoop loop, DataBackend backend, @Nullable WriterQueues writerQueues) {
    this.writerQueues = writerQueues;
    this.loop = loop;
    this.backend = backend;
    projections = new ProjectionQueue(loop);
  }

  /** {@code fieldList} is null without the option {@code FIELDS}. */
  EntryPageRead.Projection parseProjection(byte @Nullable [] fieldList) {
    return new EntryPageRead.Projection(projections, FieldSelection.parseOption(fieldList));
  }

  /** Returns how many arguments of a {@code KV.MGET} are keys. They start at index 1. */
  static int countMultiReadKeys(byte[][] arguments) {
    boolean hasFields =
        arguments.length > 3 && FieldsKeyword.matchesKey(arguments[arguments.length - 2]);
    return arguments.length - (hasFields ? 3 : 1);
  }

  /** {@code value} is null for a delete. */
  @Nullable ReplyWriter startWrite(
      Session session, Call call, byte[][] arguments, byte @Nullable [] value) {
    if (!admitWrite(session, call)
        || (session.writeWindow.isOverflowing()
            && (session.replies.isUnordered() || session.isStalled(loop.getNanos())))) {
      return QUEUE_FULL;
    }
    WriteRequest request = parseWrite(arguments, value);
    session.caller.checkWrite(request);
    Objects.requireNonNull(call.trace).setPriority(request.priority());
    var write = new Write(session, call, request);
    if (write.latestKeyLock != null) {
      session.sequencer.submitLock(write.latestKeyLock);
    }
    session.sequencer.submitOperation(write);
    write.hasWaited = true;
    return null;
  }

  @Nullable ReplyWriter startRead(Session session, Call call, Command command, byte[][] arguments) {
    if (!admitCall(session, call)) {
      return QUEUE_FULL;
    }
    boolean allowsStale = arguments.length > 2;
    if (allowsStale && !matchesKeyword(arguments[2], "STALE")) {
      throw new RequestException(
          "expected STALE, but found " + Arguments.quoteArgument(arguments[2]));
    }
    Consumer<ReplyWriter> receiver = reply -> session.replies.finishCall(call, reply);
    session.sequencer.submitOperation(
        new Read(session, call, command, new Key(arguments[1]), allowsStale, receiver));
    return null;
  }

  @Nullable ReplyWriter startMultiRead(
      Session session, Call call, byte[][] arguments, boolean allowsStale) {
    if (!admitCall(session, call)) {
      return QUEUE_FULL;
    }
    var replies = new ReplyWriter[countMultiReadKeys(arguments)];
    FieldSelection fields =
        FieldSelection.parseOption(
            replies.length == arguments.length - 1 ? null : arguments[arguments.length - 1]);
    int[] remainingCount = {replies.length};
    var window = new MultiReadWindow();
    var progress = new Progress(call.receipt.deadlineStartNanos());
    session.sequencer.submitReads(
        replies.length,
        index -> {
          Consumer<ReplyWriter> receiver =
              reply -> {
                replies[index] = reply;
                if (--remainingCount[0] == 0) {
                  finishMultiRead(session, call, replies, fields);
                }
              };
          return new MultiKeyRead(
              session,
              call,
              new Key(arguments[index + 1]),
              allowsStale,
              receiver,
              window,
              progress);
        });
    return null;
  }

  private void finishMultiRead(
      Session session, Call call, ReplyWriter[] replies, @Nullable FieldSelection fields) {
    if (fields == null) {
      session.replies.finishCall(call, ReplyWriter.ofArray(replies));
      return;
    }
    projections.submitProjection(
        session,
        () ->
            ReplyWriter.ofArray(
                Arrays.stream(replies).map(it -> projectReply(it, fields)).toList()),
        reply -> session.replies.finishCall(call, reply));
  }

  private static ReplyWriter projectReply(ReplyWriter reply, FieldSelection fields) {
    return reply instanceof ResultReply read
        ? describeResult(fields.projectResult(read.result()))
        : reply;
  }

  @Nullable ReplyWriter startPageRead(RespPageRead<?> read) {
    if (!admitCall(read.session, read.call)) {
      return QUEUE_FULL;
    }
    read.session.sequencer.submitAfterWrites(read);
    return null;
  }

  /** Bypasses the sequencer, so it need not see the connection's unanswered writes. */
  @Nullable ReplyWriter startSequenceRead(Session session, Call call, byte[][] arguments) {
    if (!admitCall(session, call)) {
      return QUEUE_FULL;
    }
    if (!session.replies.tryReserve(call, (long) arguments.length * MAX_SEQUENCE_BYTES)) {
      return ReplyQueue.REPLIES_FULL;
    }
    backend.readLocalSequences(
        Arrays.stream(arguments).skip(1).map(Key::new).toList(),
        new ResultCallback<>() {
          @Override
          public void onSuccess(long[] sequences) {
            session.replies.finishCall(
                call, (output, version) -> writeSequences(output, version, sequences));
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            session.replies.finishCall(call, ReplyWriter.ofError(code, message));
          }
        });
    return null;
  }

  private static void writeSequences(ByteBuf output, RespVersion version, long[] sequences) {
    RespWriter.writeArrayHeader(output, sequences.length);
    for (long sequence : sequences) {
      if (sequence < 0) {
        RespWriter.writeNull(output, version);
      } else {
        RespWriter.writeBulkDecimal(output, sequence);
      }
    }
  }

  boolean admitCall(Session session, Call call) {
    return admitWithinLimits(session, call, session.sequencer.getOperationCount());
  }

  /** Reads do not count here, so that a large {@code KV.MGET} gets no write refused. */
  boolean admitWrite(Session session, Call call) {
    return admitWithinLimits(session, call, session.sequencer.getWriteCount());
  }

  private boolean admitWithinLimits(Session session, Call call, int operationCount) {
    backend.admitRequest(call.receipt.deadlineStartNanos());
    return operationCount < MAX_OPERATION_COUNT
        && session.replies.getRequestBytes() < MAX_REQUEST_BYTES;
  }

  private static WriteRequest parseWrite(byte[][] arguments, byte @Nullable [] value) {
    byte[][] values = CommandOptions.parseOptions(WRITE_OPTIONS, arguments, value == null ? 2 : 3);
    WriteRequest request =
        new WriteArguments(
                values[0], values[1], values[2], values[3], values[4], values[6], values[7])
            .toRequest(new Key(arguments[1]), value);
    boolean isRetry = values[5] != null && Arguments.parseInteger("ATTEMPT", values[5], 1) > 1;
    if (isRetry && request.writer() == null) {
      throw new RequestException("ATTEMPT needs WRITER and SEQ");
    }
    return isRetry ? request.withEarlierCopy() : request;
  }

  private final class Write extends KeySequencer.Operation implements WriterQueues.Write {
    private final Session session;
    private final Call call;
    private final WriteRequest request;
    private final int requestBytes;
    private final KeySequencer.@Nullable Operation latestKeyLock;
    private int missingLockCount;
    private long startedNanos;

    /** False while it is being submitted, in a turn that has already checked for a pause. */
    private boolean hasWaited;

    Write(Session session, Call call, WriteRequest request) {
      super(request.key().getHash(), true);
      this.session = session;
      this.call = call;
      this.request = request;
      requestBytes = call.requestBytes;
      call.usesSloppyQuorum = request.writer() == null || request.context() == null;
      Key latestKey = request.latestKey();
      latestKeyLock =
          latestKey == null ? null : new KeySequencer.SecondKeyLock(latestKey.getHash(), this);
      missingLockCount = latestKey == null ? 1 : 2;
    }

    @Override
    void start() {
      if (--missingLockCount > 0) {
        return;
      }
      session.writeWindow.startWrite(requestBytes, loop.getNanos());
      if (writerQueues == null || request.writer() == null) {
        recordStart();
        sendRequest(this);
      } else {
        writerQueues.submitWrite(session.id, this);
      }
    }

    @Override
    public WriteRequest getRequest() {
      return request;
    }

    @Override
    public void recordStart() {
      startedNanos = loop.getNanos();
      call.startedNanos = startedNanos;
    }

    @Override
    public void sendRequest(ResultCallback<WriteOutcome> callback) {
      if (hasWaited && session.pauseCheck.getAsBoolean()) {
        callback.onFailure(ErrorCode.OVERLOADED, "the process was paused while the write waited");
        return;
      }
      backend.write(
          request, call.receipt.receivedNanos(), session.getDeadlineStartNanos(call), callback);
    }

    @Override
    public void onSuccess(WriteOutcome outcome) {
      long nowNanos = loop.getNanos();
      session.progress.recordSuccess(startedNanos, nowNanos);
      session.writeWindow.recordSuccess(requestBytes, startedNanos, nowNanos);
      finishWrite(outcome == WriteOutcome.OK ? ReplyWriter.OK : HINTED);
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      long nowNanos = loop.getNanos();
      session.recordFailure(session.progress, code, startedNanos, nowNanos);
      session.writeWindow.recordFailure(requestBytes, nowNanos - startedNanos);
      finishWrite(ReplyWriter.ofError(code, message));
    }

    private void finishWrite(ReplyWriter reply) {
      session.replies.releaseRequestBytes(call);
      session.replies.finishCall(call, reply);
      if (latestKeyLock != null) {
        session.sequencer.releaseOperation(latestKeyLock);
      }
      session.sequencer.finishOperation(this);
    }
  }

  private class Read extends KeySequencer.Operation implements ResultCallback<ReadResult> {
    final Session session;
    final Call call;
    private final Command command;
    private final Key key;
    private final boolean allowsStale;
    private final Caller caller;
    final Consumer<ReplyWriter> receiver;
    long startedNanos;

    Read(
        Session session,
        Call call,
        Command command,
        Key key,
        boolean allowsStale,
        Consumer<ReplyWriter> receiver) {
      super(key.getHash(), false);
      this.session = session;
      this.call = call;
      this.command = command;
      this.key = key;
      this.allowsStale = allowsStale;
      caller = session.caller;
      this.receiver = receiver;
    }

    @Override
    void start() {
      startedNanos = loop.getNanos();
      if (!session.replies.isOpen()) {
        onFailure(ErrorCode.ERR, ABANDONED_MESSAGE);
      } else if (!caller.principal().canRead(key.getBytes())) {
        RequestException denial = caller.denyRead(key.getBytes());
        onFailure(denial.getCode(), denial.getMessage());
      } else if (command == Command.KV_LOCAL) {
        backend.readLocal(key, this);
      } else {
        call.startedNanos = startedNanos;
        backend.read(key, allowsStale, call.receipt.receivedNanos(), getDeadlineStartNanos(), this);
      }
    }

    @Override
    boolean isExpired(long nowNanos) {
      return command != Command.KV_LOCAL && backend.isExpired(getDeadlineStartNanos(), nowNanos);
    }

    long getDeadlineStartNanos() {
      return session.getDeadlineStartNanos(call);
    }

    @Override
    public void onStalled() {
      session.sequencer.recordStall(this);
    }

    @Override
    public void onSuccess(ReadResult result) {
      if (result.source() == ReadSource.QUORUM) {
        session.progress.recordSuccess(startedNanos, loop.getNanos());
      }
      long replyBytes = result.estimateHeapBytes();
      if (!session.replies.tryReserve(call, replyBytes)) {
        receiver.accept(ReplyQueue.REPLIES_FULL);
      } else if (command == Command.GET) {
        receiver.accept(describeSingleValue(result.siblings()));
      } else {
        receiver.accept(describeResult(result));
      }
      session.sequencer.recordResult(replyBytes);
      session.sequencer.finishOperation(this);
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      session.recordFailure(session.progress, code, startedNanos, loop.getNanos());
      receiver.accept(ReplyWriter.ofError(code, message));
      session.sequencer.finishOperation(this);
    }
  }

  /** One key of a {@code KV.MGET}. */
  private final class MultiKeyRead extends Read {
    private final MultiReadWindow window;
    private final Progress progress;
    private int readIndex;

    MultiKeyRead(
        Session session,
        Call call,
        Key key,
        boolean allowsStale,
        Consumer<ReplyWriter> receiver,
        MultiReadWindow window,
        Progress progress) {
      super(session, call, Command.KV_GET, key, allowsStale, receiver);
      this.window = window;
      this.progress = progress;
    }

    @Override
    boolean canStart() {
      return window.canStartRead();
    }

    @Override
    void start() {
      if (session.retriesKeys && call.reservedBytes > MAX_BATCH_RESULT_BYTES) {
        receiver.accept(ReplyQueue.REPLIES_FULL);
        session.sequencer.finishOperation(this);
        return;
      }
      readIndex = window.startRead();
      super.start();
    }

    @Override
    long getDeadlineStartNanos() {
      return DeadlinePolicy.getDeadlineStartNanos(call.receipt, session.progress, progress);
    }

    @Override
    public void onStalled() {
      window.releaseRead(readIndex);
      progress.recordSuccess(startedNanos, loop.getNanos()); // The later keys need not wait.
      super.onStalled();
    }

    @Override
    public void onSuccess(ReadResult result) {
      window.releaseRead(readIndex);
      progress.recordSuccess(startedNanos, loop.getNanos());
      super.onSuccess(result);
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      window.releaseRead(readIndex);
      if (!isStalled()) {
        session.recordFailure(progress, code, startedNanos, loop.getNanos());
      }
      super.onFailure(code, message);
    }
  }

  private static ReplyWriter describeSingleValue(List<Version> siblings) {
    if (siblings.size() > 1) {
      return ReplyWriter.ofError(
          ErrorCode.SIBLINGS,
          "the key has " + siblings.size() + " concurrent values; read them with KV.GET");
    }
    return siblings.isEmpty()
        ? ReplyWriter.NULL
        : (output, version) ->
            RespWriter.writeBulkString(output, Objects.requireNonNull(siblings.get(0).value()));
  }

  static CompositeReply describeResult(ReadResult result) {
    return new ResultReply(result);
  }

  private record ResultReply(ReadResult result) implements CompositeReply {
    @Override
    public void visitParts(Consumer<ReplyWriter> visitor) {
      ReadSource source = result.source(); // The last part must not keep the values on the heap.
      visitor.accept(
          (output, version) -> {
            RespWriter.writeArrayHeader(output, 3);
            RespWriter.writeBulkString(output, result.context());
            RespWriter.writeArrayHeader(output, result.siblings().size());
          });
      for (Version sibling : result.siblings()) {
        visitor.accept((output, version) -> writeSibling(output, version, sibling));
      }
      visitor.accept((output, version) -> RespWriter.writeBulkString(output, source.name()));
    }
  }

  private static void writeSibling(ByteBuf output, RespVersion version, Version sibling) {
    RespWriter.writeArrayHeader(output, 4);
    if (sibling.value() == null) {
      RespWriter.writeNull(output, version); // FIELDS has found no JSON.
    } else {
      RespWriter.writeBulkString(output, sibling.value());
    }
    if (sibling.dot().actor().isWriter()) {
      RespWriter.writeBulkString(output, sibling.dot().actor().id());
      RespWriter.writeBulkDecimal(output, sibling.dot().sequence());
    } else {
      RespWriter.writeNull(output, version);
      RespWriter.writeNull(output, version);
    }
    RespWriter.writeInteger(output, sibling.writtenAtMs());
  }
}
