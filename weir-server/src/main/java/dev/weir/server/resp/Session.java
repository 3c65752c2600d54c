package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Heartbeats;
import dev.weir.protocol.RoutingNotice;
import dev.weir.protocol.direct.ValueDictionary;
import dev.weir.server.auth.Caller;
import dev.weir.server.auth.Principal;
import dev.weir.server.load.ClientId;
import java.net.SocketAddress;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The state that one connection's commands share. Thread ownership: the event loop only. */
final class Session {
  enum Role {
    /** Writes are a notable part of its recent commands. */
    WRITER,
    /** A writer that has sent a direct write. */
    DIRECT_WRITER,
    /** It has sent no write and few other commands. */
    UNCLASSIFIED,
    READER
  }

  /** One write offsets this many arguments of other commands, such as 16 {@code KV.GET}s. */
  private static final int CREDIT_PER_WRITE = 32;

  private static final int MAX_WRITER_CREDIT = 1024;
  private static final int MAX_LISTED_NAME_BYTES = 64;

  final long id;
  final long connectedNanos;
  final ReplyQueue replies;
  final KeySequencer sequencer;
  final WriteWindows.Window writeWindow;
  final DeadlinePolicy deadlines;
  final Progress progress;
  byte[] name = new byte[0];
  final @Nullable SocketAddress remoteAddress;

  /** The last accepted password, from which {@link #caller} is derived again at each tick. */
  byte[] password = new byte[0];

  Caller caller;
  int failedAuthenticationCount;

  /** A library reports the failure of {@code EXEC} for every command since {@code MULTI}. */
  boolean isInTransaction;

  /** The client reads the keys again that a {@code KV.MGET} refuses for their size. */
  boolean retriesKeys;

  /** The client has set {@link RoutingNotice#CLIENT_FIELD}. */
  boolean acceptsRoutingNotices;

  /** The client has set {@link Heartbeats#CLIENT_FIELD}. */
  boolean sendsHeartbeats;

  /** 0 if the port has no such timeout. */
  long heartbeatTimeoutMs;

  /** Whether the process has had a pause after which no request of this connection may start. */
  BooleanSupplier pauseCheck = () -> false;

  /** The client has sent {@code READONLY STALE}. */
  boolean allowsStaleBatches;

  // For CLIENT LIST.
  long commandCount;
  long receivedBytes;
  long lastInputNanos;
  @Nullable Command lastCommand;

  private @Nullable ClientId clientId;
  private boolean wasUnsuitable;
  private @Nullable ValueDictionary dictionary;
  private @Nullable Runnable dictionaryRelease;

  /** No further command is read, and the connection closes after the outstanding replies. */
  boolean isClosing;

  /** The client has closed its sending side. */
  boolean isInputEnded;

  /** The initial value covers a client library's handshake. */
  private int writerCredit = CREDIT_PER_WRITE;

  private Role writerRole = Role.UNCLASSIFIED;
  private DeadlinePolicy.@Nullable Stall lastStall;

  Session(
      long id,
      ReplyQueue replies,
      KeySequencer sequencer,
      WriteWindows.Window writeWindow,
      DeadlinePolicy deadlines,
      @Nullable SocketAddress remoteAddress,
      Caller caller,
      long connectedNanos) {
    this.id = id;
    this.connectedNanos = connectedNanos;
    lastInputNanos = connectedNanos;
    this.replies = replies;
    this.sequencer = sequencer;
    this.writeWindow = writeWindow;
    this.deadlines = deadlines;
    progress = new Progress(connectedNanos);
    this.remoteAddress = remoteAddress;
    this.caller = caller;
  }

  boolean isAuthenticated() {
    return getPrincipal().isAuthenticated();
  }

  ClientId getClientId() {
    if (clientId == null) {
      clientId =
          ClientId.of(
              caller, new String(name, 0, Math.min(name.length, MAX_LISTED_NAME_BYTES), UTF_8));
    }
    return clientId;
  }

  /** Call after a change of {@link #caller} or {@link #name}. */
  void resetClientId() {
    clientId = null;
  }

  Principal getPrincipal() {
    return caller.principal();
  }

  @Nullable ValueDictionary getDictionary() {
    return dictionary;
  }

  /** The session must have no dictionary. */
  void setDictionary(ValueDictionary newDictionary, DictionaryLimit limit) {
    dictionary = newDictionary;
    dictionaryRelease = limit.addDictionary();
  }

  void dropDictionary() {
    if (dictionaryRelease != null) {
      dictionaryRelease.run();
    }
    dictionary = null;
    dictionaryRelease = null;
  }

  /** Sends a {@link RoutingNotice} if {@code isUnsuitable} differs from the previous one. */
  void updateRoutingNotice(boolean isUnsuitable) {
    if (acceptsRoutingNotices && replies.isUnordered() && isUnsuitable != wasUnsuitable) {
      wasUnsuitable = isUnsuitable;
      replies.sendNotice(
          ReplyWriter.ofArray(
              ReplyWriter.ofInteger(RoutingNotice.INDEX),
              ReplyWriter.ofInteger(isUnsuitable ? 1 : 0)));
    }
  }

  void recordCommand(@Nullable Command command, int argumentCount) {
    commandCount++;
    lastCommand = command;
    boolean isWrite = command != null && command.isWrite();
    if (isWrite && writerRole != Role.DIRECT_WRITER) {
      writerRole = command == Command.DIRECT_WRITE ? Role.DIRECT_WRITER : Role.WRITER;
    }
    int credit = writerCredit + (isWrite ? CREDIT_PER_WRITE : -argumentCount);
    writerCredit = Math.max(0, Math.min(MAX_WRITER_CREDIT, credit));
  }

  /** No write has this many arguments, so the rest is not parsed in the time of the writers. */
  void recordIncompleteCommand(int argumentCount) {
    if (argumentCount > MAX_WRITER_CREDIT) {
      writerCredit = 0;
    }
  }

  boolean isReader() {
    return writerCredit == 0;
  }

  boolean hasWritten() {
    return writerRole != Role.UNCLASSIFIED;
  }

  boolean isWriter() {
    return !isReader() && hasWritten();
  }

  Role getRole() {
    return isReader() ? Role.READER : writerRole;
  }

  /** Records a failed operation in {@code target} if it has delayed the operations behind it. */
  void recordFailure(Progress target, ErrorCode code, long startedNanos, long nowNanos) {
    if (deadlines.endsRenewal(code, nowNanos - startedNanos)) {
      target.recordFailure(nowNanos);
    }
  }

  long getDeadlineStartNanos(Call call) {
    return DeadlinePolicy.getDeadlineStartNanos(call.receipt, progress);
  }

  /** Returns whether the command that blocks all later replies appears to have no quorum. */
  boolean isStalled(long nowNanos) {
    Call head = replies.getHead();
    if (head == null) {
      return false;
    }
    if (!head.isStalled && deadlines.isStalled(head.startedNanos, progress, nowNanos)) {
      head.isStalled = true;
      if (head.usesSloppyQuorum) {
        lastStall =
            new DeadlinePolicy.Stall(getDeadlineStartNanos(head), head.startedNanos, nowNanos);
      }
    }
    return head.isStalled;
  }

  /** Returns how long a pipeline that began at {@code startNanos} has waited for a quorum. */
  long getQuorumWaitNanos(long startNanos, long nowNanos) {
    return lastStall == null
        ? 0
        : Math.min(
            nowNanos - startNanos, deadlines.getQuorumWaitNanos(lastStall, progress, nowNanos));
  }

  /** Returns whether the connection is stalled, and its later commands find no quorum either. */
  boolean isWithoutQuorum(long nowNanos) {
    Call head = replies.getHead();
    return head != null
        && isStalled(nowNanos)
        && !deadlines.isOvertaken(head.startedNanos, progress);
  }
}
