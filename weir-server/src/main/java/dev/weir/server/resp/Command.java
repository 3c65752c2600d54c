package dev.weir.server.resp;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.protocol.direct.WriteFrame;
import dev.weir.server.auth.AuditEvent;
import dev.weir.server.auth.Caller;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.RequestException;
import dev.weir.server.load.RequestKind;
import dev.weir.server.load.RequestLog;
import dev.weir.server.load.RequestTrace;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The commands, most frequent first. */
enum Command {
  DIRECT_WRITE(Kind.WRITE, Permission.WRITE_SOME_KEYS, 1, 1),
  KV_PUT(Kind.WRITE, Permission.WRITE_KEY, 2, 18),
  DIRECT_READ(Kind.READ, Permission.READ_KEY, 2, 2),
  KV_GET(Kind.READ, Permission.READ_KEY, 1, 2),
  KV_MGET(Kind.READ, Permission.READ_SOME_KEYS, 1, Integer.MAX_VALUE),
  KV_MGETSTALE(Kind.READ, Permission.READ_SOME_KEYS, 1, Integer.MAX_VALUE),
  KV_DEL(Kind.WRITE, Permission.WRITE_KEY, 1, 13),
  GET(Kind.READ, Permission.READ_KEY, 1, 1),
  KV_RANGE(Kind.READ, Permission.READ_SOME_KEYS, 1, 15),
  KV_SCAN(Kind.KEYLESS_READ, Permission.READ_SOME_KEYS, 0, 13),
  KV_CHANGES(Kind.KEYLESS_READ, Permission.READ_SOME_KEYS, 1, 14),
  KV_AS(Kind.KEYLESS_READ, Permission.PROXY, 2, 32),
  KV_LOCAL(Kind.READ, Permission.READ_KEY, 1, 1),
  KV_LOCALSEQ(Kind.KEYLESS_READ, Permission.READ_ALL_ARGUMENTS, 1, 1024),
  KV_REPLICAS(Kind.READ, Permission.AUTHENTICATED, 1, 1),
  KV_UNORDERED(Kind.BARRIER, Permission.AUTHENTICATED, 0, 0),
  SET(Kind.WRITE, Permission.WRITE_KEY, 1, Integer.MAX_VALUE),
  DEL(Kind.WRITE, Permission.WRITE_KEY, 1, Integer.MAX_VALUE),
  DIRECT_CLOCK(Kind.OTHER, Permission.AUTHENTICATED, 1, 1),
  DIRECT_DICTIONARY(Kind.OTHER, Permission.WRITE_SOME_KEYS, 1, 1),
  PING(Kind.OTHER, Permission.AUTHENTICATED, 0, 1),
  ECHO(Kind.OTHER, Permission.AUTHENTICATED, 1, 1),
  AUTH(Kind.BARRIER, Permission.PUBLIC, 1, 2),
  HELLO(Kind.BARRIER, Permission.PUBLIC, 0, 6),
  QUIT(Kind.BARRIER, Permission.PUBLIC, 0, 0),
  INFO(Kind.OTHER, Permission.AUTHENTICATED, 0, 32),
  COMMAND(Kind.OTHER, Permission.AUTHENTICATED, 0, Integer.MAX_VALUE),
  CLIENT(Kind.OTHER, Permission.AUTHENTICATED, 1, Integer.MAX_VALUE),
  KV_HOTKEYS(Kind.OTHER, Permission.READ_SOME_KEYS, 0, 0),
  KV_USERS(Kind.OTHER, Permission.PROXY, 1, 1),
  KV_PROXYREPORT(Kind.OTHER, Permission.AUTHENTICATED, 1, 1),
  SLOWLOG(Kind.OTHER, Permission.AUTHENTICATED, 1, 2),
  CLUSTER(Kind.OTHER, Permission.AUTHENTICATED, 1, 2),
  SELECT(Kind.OTHER, Permission.AUTHENTICATED, 1, 1),
  READONLY(Kind.OTHER, Permission.AUTHENTICATED, 0, 1),
  READWRITE(Kind.OTHER, Permission.AUTHENTICATED, 0, 0),
  MULTI(Kind.OTHER, Permission.AUTHENTICATED, 0, 0),
  EXEC(Kind.OTHER, Permission.AUTHENTICATED, 0, 0),
  DISCARD(Kind.OTHER, Permission.AUTHENTICATED, 0, 0);

  enum Kind {
    WRITE,
    /** Reports only its first key, so that cluster clients accept keys of several slots. */
    READ,
    /** Reports no key positions, because the caller chooses the node. */
    KEYLESS_READ,
    /** Changes the connection's state, so it waits for the replies to all earlier commands. */
    BARRIER,
    OTHER
  }

  private static final Command[] ALL = values();
  private static final int WORK_PER_RECORD = 4;

  private final String wireName = name().replace('_', '.');
  private final Kind kind;
  private final Permission permission;
  private final int minArgumentCount;
  private final int maxArgumentCount;

  Command(Kind kind, Permission permission, int minArgumentCount, int maxArgumentCount) {
    this.kind = kind;
    this.permission = permission;
    this.minArgumentCount = minArgumentCount;
    this.maxArgumentCount = maxArgumentCount;
  }

  static @Nullable Command findByName(byte[] name) {
    return findByName(name, 0, name.length);
  }

  static boolean isDataCommand(byte[] bytes, int offset, int length) {
    Command command = findByName(bytes, offset, length);
    return command != null && command.accessesData();
  }

  private static @Nullable Command findByName(byte[] bytes, int offset, int length) {
    for (Command command : ALL) {
      if (Arguments.matchesKeyword(bytes, offset, length, command.wireName)) {
        return command;
      }
    }
    return null;
  }

  /** {@code arguments} starts with the command name. */
  void checkArgumentCount(byte[][] arguments) {
    int count = arguments.length - 1;
    if (count < minArgumentCount || count > maxArgumentCount) {
      throw new RequestException("wrong number of arguments for " + wireName + ": " + count);
    }
  }

  /** Starts to time and count a command that {@link #accessesData}. */
  RequestTrace startTrace(RequestLog log, Session session, Call call, byte[][] arguments) {
    RequestKind requestKind =
        switch (this) {
          case KV_RANGE, KV_SCAN -> RequestKind.PAGE;
          case KV_CHANGES, KV_AS -> RequestKind.FEED_PAGE;
          default -> isWrite() ? RequestKind.WRITE : RequestKind.READ;
        };
    RequestTrace trace =
        log.startRequest(
            session.getClientId(), requestKind, wireName, call.receipt.deadlineStartNanos());
    if (hasKey() && this != DIRECT_WRITE) {
      boolean isBatch = this == KV_MGET || this == KV_MGETSTALE;
      trace.setKeys(arguments[1], isBatch ? DataCommands.countMultiReadKeys(arguments) : 1);
    }
    return trace;
  }

  String getLowerCaseName() {
    return wireName.toLowerCase(Locale.ROOT);
  }

  boolean isWrite() {
    return kind == Kind.WRITE;
  }

  /** An unordered {@code AUTH} need not wait, because a permission is checked at dispatch. */
  boolean isBarrier(boolean isUnordered) {
    return kind == Kind.BARRIER && !(this == AUTH && isUnordered);
  }

  /**
   * Returns whether its work grows with the node's keys, connections or ring, and not with {@code
   * arguments}.
   */
  boolean isExpensive(byte[][] arguments) {
    return this == KV_HOTKEYS
        || this == KV_PROXYREPORT
        || this == SLOWLOG
        || this == CLUSTER
        || (this == CLIENT
            && arguments.length > 1
            && (Arguments.matchesKeyword(arguments[1], "LIST")
                || Arguments.matchesKeyword(arguments[1], "KILL")));
  }

  /** Returns the work of {@code arguments}, as a number of arguments of a plain command. */
  int countWork(byte[][] arguments) {
    return this == DIRECT_WRITE && arguments.length > 1
        ? WORK_PER_RECORD * Math.max(1, WriteFrame.getRecordCount(arguments[1]))
        : arguments.length;
  }

  boolean isAllowedBeforeAuthentication() {
    return permission == Permission.PUBLIC;
  }

  /** Throws {@link RequestException} unless the authenticated {@code caller} may run it. */
  void checkPermission(Caller caller, byte[][] arguments) {
    permission.checkCaller(caller, wireName, arguments);
    if (this == KV_SCAN || this == KV_CHANGES) {
      caller.recordBulkAccess(AuditEvent.Type.EXPORT, wireName);
    }
  }

  /** Returns whether its reply depends on the caller's read patterns, and not on its arguments. */
  boolean isPageRead() {
    return this == KV_RANGE || this == KV_SCAN || this == KV_CHANGES;
  }

  boolean endsTransaction() {
    return this == EXEC || this == DISCARD || this == QUIT;
  }

  boolean accessesData() {
    return hasKey() || kind == Kind.KEYLESS_READ;
  }

  boolean acceptsFields() {
    return switch (this) {
      case KV_MGET, KV_MGETSTALE, KV_RANGE, KV_SCAN, KV_CHANGES -> true;
      default -> false;
    };
  }

  boolean hasKey() {
    return kind == Kind.WRITE || kind == Kind.READ;
  }

  /** Returns the entry of {@code COMMAND}, in the seven-element form of Redis 6. */
  ReplyWriter describe() {
    int arity = minArgumentCount + 1;
    ReplyWriter keyIndex = ReplyWriter.ofInteger(hasKey() ? 1 : 0);
    String flag =
        switch (kind) {
          case WRITE -> "write";
          case READ, KEYLESS_READ -> "readonly";
          case BARRIER, OTHER -> "fast";
        };
    return ReplyWriter.ofArray(
        ReplyWriter.ofText(getLowerCaseName()),
        ReplyWriter.ofInteger(minArgumentCount == maxArgumentCount ? arity : -arity),
        ReplyWriter.ofArray(ReplyWriter.ofStatus(flag)),
        keyIndex,
        keyIndex,
        keyIndex,
        ReplyWriter.ofArray());
  }
}
