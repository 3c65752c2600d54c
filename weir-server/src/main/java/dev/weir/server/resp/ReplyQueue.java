package dev.weir.server.resp;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.store.ValueBudget;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RespVersion;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.RetryAdvice;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.server.loop.OutputBuffer;
import dev.weir.server.resp.DeadlinePolicy.Receipt;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's replies, in the order of the commands or, after {@code KV.UNORDERED}, in
 * the order of completion.
 *
 * <p>Invariant: the budget counts exactly the reserved bytes plus the output's pending bytes.
 *
 * <p>Thread ownership: the event loop only.
 */
final class ReplyQueue {
  /** Lets a client send a long pipeline before it reads any reply, as several libraries do. */
  private static final long MAX_OUTPUT_BYTES = 32 << 20;

  /** A reply up to this size needs no room in the budget. */
  static final int MAX_UNCHECKED_REPLY_BYTES = 4096;

  /** A connection with little output must not hold a buffer sized for its earlier replies. */
  private static final int MAX_INITIAL_BUFFER_BYTES = 8192;

  private static final long MAX_ENCODED_BYTES_PER_TURN = 256 << 10;

  /** The replies to single writes, errors included, are smaller and never wait for a turn. */
  private static final int MAX_CHEAP_REPLY_BYTES = 512;

  /** Approximates a call with its operation or its error message. */
  private static final long CALL_OVERHEAD_BYTES = 256;

  static final ReplyWriter REPLIES_FULL =
      ReplyWriter.ofError(
          ErrorCode.OVERLOADED, "too many reply bytes are buffered" + RetryAdvice.READ_FEWER_KEYS);

  private static final ReplyWriter INTERNAL_ERROR =
      ReplyWriter.ofError(ErrorCode.UNAVAILABLE, ResultCallback.INTERNAL_ERROR_MESSAGE);

  /** Replaces a reply that was split, so that each value leaves the heap with its part. */
  private static final ReplyWriter SPLIT_REPLY = (buffer, respVersion) -> {};

  final ReplyCoalescer coalescer;
  private final NettyEventLoop loop;
  private final Channel channel;
  private final ReplyBudget budget;
  private final RequestBudget requestBudget;
  private final Runnable progressListener;
  private final Runnable turnRequester;
  private final OutputBuffer output;

  /** In ordered mode every unanswered call; in unordered mode only the completed ones. */
  private final ArrayDeque<Call> queue = new ArrayDeque<>();

  /**
   * The rest of the first call's reply, if that is too large for one turn. It does not wait for the
   * socket, so a client that does not read holds no heap for it.
   */
  private final ArrayDeque<ReplyWriter> remainingParts = new ArrayDeque<>(0);

  private RespVersion version = RespVersion.RESP2;
  private long nextUnorderedIndex = -1;
  private int callCount;
  private long requestBytes;
  private long reservedBytes;
  private long sentBytes;

  /**
   * @param progressListener runs when a limit may have been left, and must not reenter this object
   * @param turnRequester schedules a call of {@link #startTurn}
   */
  ReplyQueue(
      ConnectionResources resources,
      Channel channel,
      Runnable progressListener,
      Runnable turnRequester) {
    this.turnRequester = turnRequester;
    loop = resources.loop();
    coalescer = new ReplyCoalescer(loop);
    this.channel = channel;
    budget = resources.replyBudget();
    requestBudget = resources.requestBudget();
    this.progressListener = progressListener;
    output = new OutputBuffer(loop, channel, MAX_INITIAL_BUFFER_BYTES, this::releaseOutput);
  }

  Call startCall(Receipt receipt, int callBytes) {
    var call = new Call(isUnordered() ? nextUnorderedIndex++ : -1, receipt, callBytes);
    callCount++;
    requestBytes += callBytes;
    requestBudget.addUnansweredBytes(CALL_OVERHEAD_BYTES + callBytes);
    if (!isUnordered()) {
      queue.add(call);
    }
    return call;
  }

  /** Returns whether the node has the memory for a further call of {@code callBytes}. */
  boolean hasMemoryForCall(int callBytes) {
    return !requestBudget.isExhausted()
        || requestBytes + callBytes <= RequestBudget.GUARANTEED_BYTES;
  }

  /** Stops counting the arguments of {@code call}, to which nothing refers any more. */
  void releaseRequestBytes(Call call) {
    requestBytes -= call.requestBytes;
    requestBudget.addUnansweredBytes(-call.requestBytes);
    call.requestBytes = 0;
  }

  /** Returns false, and reserves nothing, if a read result of this size must be refused. */
  boolean tryReserve(Call call, long replyBytes) {
    if (!budget.tryAddResult(reservedBytes + output.getPendingBytes(), replyBytes)) {
      return false;
    }
    call.reservedBytes += replyBytes;
    reservedBytes += replyBytes;
    return true;
  }

  /** Reports a bug in {@code step}, and returns the reply for the command that it affects. */
  ReplyWriter reportFailure(String step, RuntimeException cause) {
    loop.reportRequestFailure(step, cause);
    return INTERNAL_ERROR;
  }

  /** Only the first reply counts: a command that threw may still have operations running. */
  void finishCall(Call call, ReplyWriter reply) {
    if (call.reply != null) {
      return;
    }
    call.reply = reply;
    if (call.trace != null) {
      call.trace.finishRequest(call.startedNanos, call.reservedBytes);
      call.trace = null;
    }
    if (call.unorderedIndex >= 0) {
      queue.add(call);
    }
    if (remainingParts.isEmpty()) {
      writeReadyReplies(1);
    }
    if (call.replyCount > 0
        && call.isReplyRefusable
        && call.reservedBytes == 0
        && channel.isOpen()) {
      call.reply = encodeWaitingReply(call, reply);
    }
  }

  /**
   * The objects of a reply such as that of {@code COMMAND} have no known size, but its bytes do.
   */
  private ReplyWriter encodeWaitingReply(Call call, ReplyWriter reply) {
    ByteBuf buffer = Unpooled.buffer();
    try {
      reply.writeTo(buffer, version);
    } catch (RuntimeException e) {
      return reportFailure("RESP encoding", e);
    }
    int replyBytes = buffer.readableBytes();
    return replyBytes <= CALL_OVERHEAD_BYTES || tryReserve(call, replyBytes)
        ? ReplyWriter.copyEncoded(buffer)
        : REPLIES_FULL;
  }

  /** Answers commands that do not run. A series of equal refusals takes constant memory. */
  void refuseCommands(ReplyWriter refusal, int commandCount, long nowNanos) {
    Call last = queue.peekLast();
    if (isUnordered()) {
      for (int index = 0; index < commandCount; index++) {
        finishCall(startCall(Receipt.createFixed(nowNanos), 0), refusal);
      }
    } else if (last != null && last.reply == refusal) {
      last.replyCount += commandCount;
    } else {
      Call call = startCall(Receipt.createFixed(nowNanos), 0);
      call.replyCount = commandCount;
      finishCall(call, refusal);
    }
  }

  /** Sends a message that answers no command. Only an unordered connection can tell it apart. */
  void sendNotice(ReplyWriter notice) {
    if (!remainingParts.isEmpty()) {
      remainingParts.add(notice);
    } else if (channel.isOpen()) {
      writeReply(new Call(-1, Receipt.createFixed(loop.getNanos()), 0), notice);
    }
  }

  void startTurn() {
    writeReadyReplies(MAX_ENCODED_BYTES_PER_TURN);
  }

  /** One result can release many later replies. Those past {@code maxBytes} wait for a turn. */
  private void writeReadyReplies(long maxBytes) {
    long encodedBytes = 0;
    while (!queue.isEmpty() && (!remainingParts.isEmpty() || !isOutputFull())) {
      Call call = queue.element();
      if (call.reply == null) {
        return;
      }
      if (channel.isOpen()) {
        if (encodedBytes >= maxBytes) {
          turnRequester.run();
          return;
        }
        if (remainingParts.isEmpty() && call.reservedBytes <= ValueBudget.MAX_PART_BYTES) {
          int replyBytes = writeReply(call, call.reply);
          boolean isCheap = replyBytes <= MAX_CHEAP_REPLY_BYTES || call.reply instanceof Refusal;
          encodedBytes += isCheap ? 0 : replyBytes;
        } else {
          encodedBytes += writeNextPart(call, call.reply);
        }
        if (call.replyCount > 0 || !remainingParts.isEmpty()) {
          continue;
        }
      }
      remainingParts.clear();
      queue.remove();
      callCount--;
      releaseRequestBytes(call);
      requestBudget.addUnansweredBytes(-CALL_OVERHEAD_BYTES);
      releaseResultBytes(call, call.reservedBytes);
      progressListener.run();
    }
  }

  private void releaseResultBytes(Call call, long byteCount) {
    call.reservedBytes -= byteCount;
    reservedBytes -= byteCount;
    budget.removeResult(byteCount);
  }

  private int writeNextPart(Call call, ReplyWriter reply) {
    ByteBuf buffer = output.startMessage();
    int startIndex = buffer.writerIndex();
    try {
      if (remainingParts.isEmpty()) {
        if (call.unorderedIndex >= 0) {
          RespWriter.writeUnorderedHeader(buffer, call.unorderedIndex);
        }
        reply.visitParts(remainingParts::add);
        call.reply = SPLIT_REPLY;
        call.replyCount--;
      }
      remainingParts.remove().writeTo(buffer, version);
    } catch (RuntimeException e) {
      // Earlier parts may have been sent, so no error reply can follow.
      loop.reportRequestFailure("RESP encoding", e);
      buffer.writerIndex(startIndex);
      channel.close();
    }
    int partBytes = buffer.writerIndex() - startIndex;
    releaseResultBytes(call, Math.min(partBytes, call.reservedBytes));
    budget.addBytes(partBytes);
    output.finishMessage();
    return partBytes;
  }

  private int writeReply(Call call, ReplyWriter reply) {
    // Each step in which a buffer grows copies it.
    ByteBuf buffer = output.startMessage().ensureWritable(Math.toIntExact(call.reservedBytes));
    int startIndex = buffer.writerIndex();
    if (call.unorderedIndex >= 0) {
      RespWriter.writeUnorderedHeader(buffer, call.unorderedIndex);
    }
    int replyIndex = buffer.writerIndex();
    try {
      call.replyCount -= reply.writeCopies(buffer, version, call.replyCount);
    } catch (RuntimeException e) {
      reportFailure("RESP encoding", e).writeTo(buffer.writerIndex(replyIndex), version);
      call.replyCount--;
    }
    int replyBytes = buffer.writerIndex() - replyIndex;
    // Such as ECHO and CLUSTER SLOTS, whose size is known only now.
    if (replyBytes > MAX_UNCHECKED_REPLY_BYTES
        && call.isReplyRefusable
        && call.reservedBytes == 0
        && !budget.hasCapacity(output.getPendingBytes() - replyBytes, replyBytes)) {
      REPLIES_FULL.writeTo(buffer.writerIndex(replyIndex).capacity(replyIndex), version);
    }
    budget.addBytes(buffer.writerIndex() - startIndex);
    output.finishMessage();
    return replyBytes;
  }

  private void releaseOutput(int byteCount) {
    sentBytes += byteCount;
    budget.addBytes(-byteCount);
    progressListener.run();
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  boolean isOutputFull() {
    long pendingBytes = output.getPendingBytes();
    return pendingBytes >= MAX_OUTPUT_BYTES || budget.isExhausted(pendingBytes);
  }

  boolean hasPendingOutput() {
    return output.getPendingBytes() > 0;
  }

  /** Returns the running command that blocks all later replies, if any. */
  @Nullable Call getHead() {
    Call head = queue.peek();
    return head == null || head.reply != null ? null : head;
  }

  int getCallCount() {
    return callCount;
  }

  long getRequestBytes() {
    return requestBytes;
  }

  long getSentBytes() {
    return sentBytes;
  }

  RespVersion getVersion() {
    return version;
  }

  void setVersion(RespVersion version) {
    this.version = version;
  }

  boolean isUnordered() {
    return nextUnorderedIndex >= 0;
  }

  /** Numbers the later calls from 0. It has no effect the second time. */
  void enableUnorderedMode() {
    nextUnorderedIndex = Math.max(0, nextUnorderedIndex);
  }
}
