package dev.weir.server.resp;

import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.direct.WriteFrame;
import dev.weir.protocol.direct.WriteFrameDecoder;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.FieldSelection;
import dev.weir.server.data.RequestException;
import dev.weir.server.load.RequestLog;
import org.jspecify.annotations.Nullable;

/** Runs a command and gives it exactly one reply. Thread ownership: the event loop only. */
record CommandDispatcher(
    DataCommands data,
    EndpointCommands endpoint,
    SessionCommands sessions,
    ClusterCommands cluster,
    InfoCommand info,
    RequestLog requestLog) {

  static final ReplyWriter AUTHENTICATION_REQUIRED =
      ReplyWriter.ofError(ErrorCode.NOAUTH, "Authentication required.");

  private static final String TRANSACTION_MESSAGE =
      "transactions are not supported, so no command runs between MULTI and EXEC or DISCARD;"
          + " use a pipeline without a transaction";

  private static final ReplyWriter MEMORY_FULL =
      new Refusal("too many request bytes are in flight on this node");

  /** Approximates the waiting operation of one key of a {@code KV.MGET}. */
  private static final int KEY_OPERATION_BYTES = 200;

  /** What a decoded record of a {@code DIRECT.WRITE} can hold beyond its bytes in the frame. */
  private static final int RECORD_BYTES =
      KEY_OPERATION_BYTES + WriteFrameDecoder.MAX_EXPANSION_BYTES;

  /** {@code command} is null if {@code arguments[0]} names none. */
  void dispatchCommand(
      Session session,
      @Nullable Command command,
      byte[][] arguments,
      DeadlinePolicy.Receipt receipt) {
    // This precedes every refusal, because the client has already sent the following commands.
    if (command == Command.MULTI && arguments.length == 1 && session.isAuthenticated()) {
      session.isInTransaction = true;
    } else if (command != null && command.endsTransaction()) {
      session.isInTransaction = false;
    }
    // The Java clients before 0.3.0 fail a request after MOVED, but move it after a disconnect.
    if (command != null
        && command.accessesData()
        && session.replies.isUnordered()
        && !session.acceptsRoutingNotices
        && cluster.hasDepartedRecently()) {
      session.isClosing = true;
      return;
    }
    int requestBytes = estimateRequestBytes(command, arguments);
    if (!session.replies.hasMemoryForCall(requestBytes)
        && !isImmediateWrite(session, command, arguments)) {
      session.replies.refuseCommands(MEMORY_FULL, 1, receipt.receivedNanos());
      return;
    }
    Call call = session.replies.startCall(receipt, requestBytes);
    call.isReplyRefusable = command == null || !command.isWrite();
    ReplyWriter reply;
    try {
      if (command == null) {
        throw new RequestException("unknown command " + Arguments.quoteArgument(arguments[0]));
      }
      command.checkArgumentCount(arguments);
      reply =
          session.isAuthenticated() || command.isAllowedBeforeAuthentication()
              ? runCommand(session, call, command, arguments)
              : AUTHENTICATION_REQUIRED;
    } catch (RequestException e) {
      reply = ReplyWriter.ofError(e.getCode(), e.getMessage());
    } catch (RuntimeException e) {
      reply = session.replies.reportFailure("command " + command, e);
    }
    if (reply != null) {
      session.replies.finishCall(call, reply);
    }
    if (command == Command.KV_UNORDERED && session.acceptsRoutingNotices) {
      // The client sends requests as soon as it has this reply, before the next tick.
      session.updateRoutingNotice(cluster.isUnsuitable());
    }
  }

  static int estimateRequestBytes(@Nullable Command command, byte[][] arguments) {
    int requestBytes =
        command == Command.KV_MGET || command == Command.KV_MGETSTALE
            ? arguments.length * KEY_OPERATION_BYTES
            : 0;
    if (command == Command.DIRECT_WRITE && arguments.length > 1) {
      requestBytes += WriteFrame.getRecordCount(arguments[1]) * RECORD_BYTES;
      requestBytes += WriteFrame.getTotalPlainBytes(arguments[1]);
    }
    if (command == Command.KV_SCAN || command == Command.KV_CHANGES || command == Command.KV_AS) {
      requestBytes += ScanOptions.estimateQueryBytes(command, arguments);
    }
    if (command != null && command.acceptsFields()) {
      requestBytes += FieldSelection.estimateHeapBytes(arguments);
    }
    for (byte[] argument : arguments) {
      requestBytes += RequestDecoder.ARGUMENT_OVERHEAD_BYTES + argument.length;
    }
    return requestBytes;
  }

  /** The coordinator's admission bounds such writes, so other commands cannot displace them. */
  private static boolean isImmediateWrite(
      Session session, @Nullable Command command, byte[][] arguments) {
    return command != null
        && command.isWrite()
        && arguments.length > 1
        && (command == Command.DIRECT_WRITE
            || session.sequencer.canStartWrite(new Key(arguments[1]).getHash()));
  }

  /** Returns null if the command finishes {@code call} itself. */
  private @Nullable ReplyWriter runCommand(
      Session session, Call call, Command command, byte[][] arguments) {
    if (session.isInTransaction && command != Command.MULTI) {
      throw new RequestException(TRANSACTION_MESSAGE);
    }
    if (command.accessesData()) {
      call.trace = command.startTrace(requestLog, session, call, arguments);
    }
    command.checkPermission(session.caller, arguments);
    // Any node serves KV.SCAN, which may have no argument.
    byte[] routingKey = arguments[Math.min(1, arguments.length - 1)];
    ReplyWriter redirect = command.accessesData() ? cluster.findRedirect(routingKey) : null;
    if (redirect != null) {
      return redirect;
    }
    return switch (command) {
      case KV_PUT -> data.startWrite(session, call, arguments, arguments[2]);
      case KV_DEL -> data.startWrite(session, call, arguments, null);
      case KV_GET, KV_LOCAL, GET -> data.startRead(session, call, command, arguments);
      case DIRECT_WRITE,
          DIRECT_READ,
          DIRECT_CLOCK,
          DIRECT_DICTIONARY,
          KV_RANGE,
          KV_SCAN,
          KV_CHANGES,
          KV_AS,
          KV_USERS,
          KV_PROXYREPORT,
          KV_REPLICAS,
          KV_HOTKEYS ->
          endpoint.startCommand(session, call, command, arguments);
      case KV_MGET -> data.startMultiRead(session, call, arguments, session.allowsStaleBatches);
      case KV_MGETSTALE -> data.startMultiRead(session, call, arguments, true);
      case KV_LOCALSEQ -> data.startSequenceRead(session, call, arguments);
      case SET ->
          throw new RequestException(
              "SET would drop concurrent writes;"
                  + " use KV.PUT key value [WRITER id SEQ n] [CONTEXT token] [TTL seconds]");
      case DEL ->
          throw new RequestException(
              "DEL would drop concurrent writes; use KV.DEL key [WRITER id SEQ n] [CONTEXT token]");
      case PING -> cluster.answerPing(arguments);
      case ECHO -> ReplyWriter.ofBytes(arguments[1]);
      case AUTH ->
          sessions.authenticate(
              session, arguments.length > 2 ? arguments[1] : null, arguments[arguments.length - 1]);
      case HELLO -> sessions.runHello(session, arguments);
      case CLIENT -> sessions.runClient(session, call, arguments);
      case READONLY, READWRITE -> SessionCommands.setReadMode(session, arguments);
      case COMMAND -> SessionCommands.describeCommands(arguments);
      case SELECT -> SessionCommands.selectDatabase(arguments[1]);
      case CLUSTER -> cluster.startSubcommand(session, call, arguments);
      case INFO -> info.startInfo(session, call, arguments);
      case SLOWLOG -> SlowLogCommand.runCommand(requestLog.getSlowLog(), session.caller, arguments);
      case MULTI, DISCARD -> ReplyWriter.OK;
      case EXEC ->
          (output, version) -> RespWriter.writeError(output, "EXECABORT " + TRANSACTION_MESSAGE);
      case KV_UNORDERED -> {
        session.replies.enableUnorderedMode();
        session.sequencer.allowWritesToPassReads();
        yield ReplyWriter.OK;
      }
      case QUIT -> {
        session.isClosing = true;
        yield ReplyWriter.OK;
      }
    };
  }
}
