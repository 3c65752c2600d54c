package dev.weir.server.resp;

import static dev.weir.server.data.Arguments.matchesKeyword;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.user.Role;
import dev.weir.server.auth.AuditEvent;
import dev.weir.server.auth.Principal;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.RequestException;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** {@code CLIENT LIST} and {@code CLIENT KILL}. Thread ownership: the event loop only. */
record ClientAdministration(Collection<ClientConnection> connections) {
  private static final List<String> KILL_FILTERS = List.of("ID", "ADDR", "NAME", "TYPE", "SKIPME");
  private static final int MAX_LISTED_NAME_BYTES = 128;
  private static final int MAX_LINE_BYTES = 512;

  ReplyWriter listClients(Session session, Call call, byte[][] arguments) {
    checkPermission(session);
    Predicate<ClientConnection> filter = connection -> true;
    if (arguments.length > 3 && matchesKeyword(arguments[2], "ID")) {
      Set<Long> ids =
          Stream.of(arguments)
              .skip(3)
              .map(ClientAdministration::parseId)
              .collect(Collectors.toSet());
      filter = connection -> ids.contains(connection.getSession().id);
    } else {
      checkType(CommandOptions.parseOptions(List.of("TYPE"), arguments, 2)[0]);
    }
    List<ClientConnection> selected = streamVisibleConnections(session).filter(filter).toList();
    if (!session.replies.tryReserve(call, (long) selected.size() * MAX_LINE_BYTES)) {
      return ReplyQueue.REPLIES_FULL;
    }
    var text = new StringBuilder();
    selected.forEach(
        connection -> appendLine(text, connection.getSession(), call.receipt.receivedNanos()));
    return ReplyWriter.ofText(text.toString());
  }

  private static void appendLine(StringBuilder text, Session session, long nowNanos) {
    text.append("id=").append(session.id);
    text.append(" addr=").append(formatAddress(session));
    text.append(" name=");
    for (int index = 0; index < Math.min(session.name.length, MAX_LISTED_NAME_BYTES); index++) {
      // Libraries split the reply at these characters.
      byte character = session.name[index];
      text.append(character > ' ' && character <= '~' && character != '=' ? (char) character : '?');
    }
    text.append(" age=").append(getAgeSeconds(session.connectedNanos, nowNanos));
    text.append(" idle=").append(getAgeSeconds(session.lastInputNanos, nowNanos));
    text.append(" flags=N db=0 pending=").append(session.replies.getCallCount());
    text.append(" tot-cmds=").append(session.commandCount);
    text.append(" tot-net-in=").append(session.receivedBytes);
    text.append(" tot-net-out=").append(session.replies.getSentBytes());
    text.append(" cmd=")
        .append(session.lastCommand == null ? "NULL" : session.lastCommand.getLowerCaseName());
    Principal principal = session.getPrincipal();
    text.append(" user=").append(principal.getName());
    text.append(" permission=").append(describePermission(principal));
    text.append('\n');
  }

  private static String describePermission(Principal principal) {
    if (principal.canWriteAnyKey()) {
      return principal.canReadAnyKey() ? "read_write" : "write";
    }
    return principal.canReadAnyKey() ? "read" : "none";
  }

  /** A user other than an operator sees only its own connections. */
  private Stream<ClientConnection> streamVisibleConnections(Session caller) {
    Principal principal = caller.getPrincipal();
    return principal.isUser() && !principal.hasRole(Role.OPERATOR)
        ? connections.stream()
            .filter(it -> it.getSession().getPrincipal().getName().equals(principal.getName()))
        : connections.stream();
  }

  private static long getAgeSeconds(long sinceNanos, long nowNanos) {
    return TimeUnit.NANOSECONDS.toSeconds(Math.max(0, nowNanos - sinceNanos));
  }

  ReplyWriter killClients(Session session, byte[][] arguments) {
    checkPermission(session);
    if (arguments.length == 3) {
      if (closeConnections(session, other -> hasAddress(other, arguments[2])) == 0) {
        throw new RequestException("No such client");
      }
      return ReplyWriter.OK;
    }
    byte[][] values = CommandOptions.parseOptions(KILL_FILTERS, arguments, 2);
    if (Stream.of(values).limit(KILL_FILTERS.indexOf("SKIPME")).allMatch(Objects::isNull)) {
      throw new RequestException("CLIENT KILL needs ID, ADDR, NAME or TYPE");
    }
    Long id = values[0] == null ? null : parseId(values[0]);
    checkType(values[3]);
    boolean skipsSelf = values[4] == null || matchesKeyword(values[4], "YES");
    if (!skipsSelf && !matchesKeyword(values[4], "NO")) {
      throw new RequestException(
          "SKIPME must be yes or no, but is " + Arguments.quoteArgument(values[4]));
    }
    return ReplyWriter.ofInteger(
        closeConnections(
            session,
            other ->
                (id == null || other.id == id)
                    && (values[1] == null || hasAddress(other, values[1]))
                    && (values[2] == null || Arrays.equals(other.name, values[2]))
                    && !(skipsSelf && other.id == session.id)));
  }

  private int closeConnections(Session caller, Predicate<Session> filter) {
    List<ClientConnection> selected =
        streamVisibleConnections(caller)
            .filter(connection -> filter.test(connection.getSession()))
            .toList();
    for (ClientConnection connection : selected) {
      if (connection.getSession().id == caller.id) {
        caller.isClosing = true; // It receives this reply first.
      } else {
        connection.closeConnection();
      }
    }
    if (!selected.isEmpty()) {
      caller.caller.recordBulkAccess(AuditEvent.Type.OPERATION, "CLIENT KILL");
      LoggerFactory.getLogger(ClientAdministration.class)
          .info(
              "CLIENT KILL from {} closed {} connections", formatAddress(caller), selected.size());
    }
    return selected.size();
  }

  private static void checkPermission(Session session) {
    if (session.getPrincipal().equals(Principal.READ_ONLY)) {
      throw session.caller.denyAction("CLIENT LIST or CLIENT KILL");
    }
  }

  private static void checkType(byte @Nullable [] type) {
    if (type != null && !matchesKeyword(type, "NORMAL")) {
      throw new RequestException("TYPE must be normal, but is " + Arguments.quoteArgument(type));
    }
  }

  private static long parseId(byte[] argument) {
    return Arguments.parseInteger("ID", argument, 1);
  }

  private static boolean hasAddress(Session session, byte[] address) {
    return Arrays.equals(formatAddress(session).getBytes(US_ASCII), address);
  }

  private static String formatAddress(Session session) {
    return session.remoteAddress instanceof InetSocketAddress address
        ? NetUtil.toSocketAddressString(address)
        : "";
  }
}
