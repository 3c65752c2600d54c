package dev.weir.server.resp;

import static dev.weir.server.data.Arguments.matchesKeyword;
import static dev.weir.server.data.Arguments.quoteArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Heartbeats;
import dev.weir.protocol.RespVersion;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.RetryAdvice;
import dev.weir.protocol.RoutingNotice;
import dev.weir.server.auth.AuditEvent;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.auth.Authenticator.Protocol;
import dev.weir.server.auth.Caller;
import dev.weir.server.auth.Principal;
import dev.weir.server.data.RequestException;
import dev.weir.server.resp.ReplyWriter.Field;
import java.net.SocketAddress;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands with which a client library sets up a connection. */
record SessionCommands(Authenticator authenticator, ClientAdministration clients) {
  /** Client libraries choose their features by this version. */
  static final String REDIS_VERSION = "7.0.0";

  private static final int MAX_FAILED_AUTHENTICATION_COUNT = 3;
  private static final int MAX_NAME_BYTES = 1024;

  private boolean isPasswordRequired() {
    return authenticator.getCredentials().clientPassword().isSet();
  }

  Caller createInitialCaller(@Nullable SocketAddress remoteAddress) {
    return authenticator.createCaller(
        isPasswordRequired() ? Principal.ANONYMOUS : Principal.CLIENT, remoteAddress);
  }

  /**
   * Gives the session the permissions that its last accepted password has now.
   *
   * @return false if its user or that user's password was removed, so that it must close
   */
  boolean refreshPrincipal(Session session) {
    Principal previous = session.getPrincipal();
    if (session.password.length == 0 || (previous.isUser() && previous.isCurrent())) {
      return true;
    }
    Principal principal =
        authenticator.findClient(previous.isUser() ? previous.getName() : null, session.password);
    if (principal == null || principal.isUser() != previous.isUser()) {
      principal = Principal.ANONYMOUS;
      if (previous.isAuthenticated()) {
        authenticator.recordRejection(
            AuditEvent.Type.REVOKED,
            Protocol.RESP,
            session.caller,
            "an open connection's password was removed");
      }
    }
    if (!principal.equals(previous)) {
      session.caller = session.caller.withPrincipal(principal);
      session.resetClientId();
    }
    return principal.isAuthenticated() || !previous.isUser();
  }

  /** {@code name} is null for an {@code AUTH} with only a password. */
  ReplyWriter authenticate(Session session, byte @Nullable [] name, byte[] password) {
    String userName = name == null ? null : new String(name, ISO_8859_1);
    Principal principal = authenticator.findClient(userName, password);
    if (principal == null) {
      authenticator.recordFailedLogin(
          Protocol.RESP, session.remoteAddress, userName, "client password");
      session.isClosing |= ++session.failedAuthenticationCount >= MAX_FAILED_AUTHENTICATION_COUNT;
      throw new RequestException(
          ErrorCode.NOAUTH, name == null ? "invalid password" : "invalid password or user name");
    }
    if (!principal.isUser() && !isPasswordRequired()) {
      throw new RequestException(
          "a password was sent, but this node has no client password"
              + (name == null ? "" : " and no such user"));
    }
    if (!principal.getName().equals(session.getPrincipal().getName())) {
      session.dropDictionary(); // It holds samples of the previous user's values.
    }
    session.password = password;
    session.caller = session.caller.withPrincipal(principal);
    session.resetClientId();
    session.failedAuthenticationCount = 0;
    return ReplyWriter.OK;
  }

  ReplyWriter runHello(Session session, byte[][] arguments) {
    boolean isResp3 = session.replies.getVersion() == RespVersion.RESP3;
    if (arguments.length > 1) {
      isResp3 = matchesKeyword(arguments[1], "3");
      if (!isResp3 && !matchesKeyword(arguments[1], "2")) {
        return (output, version) ->
            RespWriter.writeError(output, "NOPROTO the protocol version must be 2 or 3");
      }
    }
    byte[] name = session.name;
    for (int index = 2; index < arguments.length; ) {
      if (matchesKeyword(arguments[index], "AUTH") && index + 2 < arguments.length) {
        authenticate(session, arguments[index + 1], arguments[index + 2]);
        index += 3;
      } else if (matchesKeyword(arguments[index], "SETNAME") && index + 1 < arguments.length) {
        name = arguments[index + 1];
        index += 2;
      } else {
        throw new RequestException("expected HELLO [2|3 [AUTH user password] [SETNAME name]]");
      }
    }
    if (!session.isAuthenticated()) {
      return CommandDispatcher.AUTHENTICATION_REQUIRED;
    }
    setName(session, name);
    session.replies.setVersion(isResp3 ? RespVersion.RESP3 : RespVersion.RESP2);
    return ReplyWriter.ofMap(
        new Field("server", "weir"),
        new Field("version", REDIS_VERSION),
        new Field("proto", isResp3 ? 3 : 2),
        new Field("id", session.id),
        new Field("mode", "cluster"),
        new Field("role", "master"),
        new Field("modules", ReplyWriter.ofArray()));
  }

  /** Stock clients send a plain {@code READONLY} by themselves, so it changes nothing. */
  static ReplyWriter setReadMode(Session session, byte[][] arguments) {
    if (arguments.length > 1) {
      if (!matchesKeyword(arguments[1], "STALE")) {
        throw new RequestException("expected STALE, but found " + quoteArgument(arguments[1]));
      }
      session.allowsStaleBatches = true;
    } else if (matchesKeyword(arguments[0], "READWRITE")) {
      session.allowsStaleBatches = false;
    }
    return ReplyWriter.OK;
  }

  ReplyWriter runClient(Session session, Call call, byte[][] arguments) {
    if (matchesKeyword(arguments[1], "LIST")) {
      return clients.listClients(session, call, arguments);
    }
    if (matchesKeyword(arguments[1], "KILL")) {
      return clients.killClients(session, arguments);
    }
    if (matchesSubcommand(arguments, "SETNAME", 1)) {
      setName(session, arguments[2]);
      return ReplyWriter.OK;
    }
    if (matchesSubcommand(arguments, "GETNAME", 0)) {
      return session.name.length == 0 ? ReplyWriter.NULL : ReplyWriter.ofBytes(session.name);
    }
    if (matchesSubcommand(arguments, "ID", 0)) {
      return ReplyWriter.ofInteger(session.id);
    }
    if (matchesSubcommand(arguments, "SETINFO", 2)) {
      if (matchesKeyword(arguments[2], Heartbeats.CLIENT_FIELD) && session.heartbeatTimeoutMs > 0) {
        session.sendsHeartbeats = true;
        return ReplyWriter.ofInteger(session.heartbeatTimeoutMs);
      }
      session.retriesKeys |= matchesKeyword(arguments[2], RetryAdvice.RETRIES_KEYS_FIELD);
      session.acceptsRoutingNotices |= matchesKeyword(arguments[2], RoutingNotice.CLIENT_FIELD);
      return ReplyWriter.OK;
    }
    throw createSubcommandError(
        arguments, "CLIENT SETNAME name|GETNAME|ID|SETINFO field value|LIST|KILL filter...");
  }

  static ReplyWriter describeCommands(byte[][] arguments) {
    if (arguments.length == 1 || matchesSubcommand(arguments, "INFO", 0)) {
      return ReplyWriter.ofArray(Stream.of(Command.values()).map(Command::describe).toList());
    }
    if (matchesSubcommand(arguments, "COUNT", 0)) {
      return ReplyWriter.ofInteger(Command.values().length);
    }
    if (matchesKeyword(arguments[1], "INFO")) {
      return ReplyWriter.ofArray(
          Stream.of(arguments)
              .skip(2)
              .map(Command::findByName)
              .map(command -> command == null ? ReplyWriter.NULL : command.describe())
              .toList());
    }
    if (matchesKeyword(arguments[1], "GETKEYS") && arguments.length > 2) {
      Command command = Command.findByName(arguments[2]);
      if (command == null || !command.hasKey() || arguments.length == 3) {
        throw new RequestException("The command has no key arguments");
      }
      return ReplyWriter.ofArray(ReplyWriter.ofBytes(arguments[3]));
    }
    throw createSubcommandError(arguments, "COMMAND [COUNT|INFO name...|GETKEYS command...]");
  }

  static ReplyWriter selectDatabase(byte[] index) {
    if (!matchesKeyword(index, "0")) {
      throw new RequestException("only database 0 exists, not " + quoteArgument(index));
    }
    return ReplyWriter.OK;
  }

  static boolean matchesSubcommand(byte[][] arguments, String name, int argumentCount) {
    return arguments.length == 2 + argumentCount && matchesKeyword(arguments[1], name);
  }

  static RequestException createSubcommandError(byte[][] arguments, String syntax) {
    return new RequestException(
        "unknown subcommand or wrong number of arguments for %s; expected %s"
            .formatted(quoteArgument(arguments[1]), syntax));
  }

  private static void setName(Session session, byte[] name) {
    if (name.length > MAX_NAME_BYTES) {
      throw new RequestException("a connection name has at most " + MAX_NAME_BYTES + " bytes");
    }
    session.name = name;
    session.resetClientId();
  }
}
