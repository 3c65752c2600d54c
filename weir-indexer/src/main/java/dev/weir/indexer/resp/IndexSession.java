package dev.weir.indexer.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.indexer.feed.FeedFollower;
import dev.weir.indexer.feed.LiveIndex;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RespVersion;
import dev.weir.protocol.RespWriter;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.auth.Caller;
import dev.weir.server.auth.Principal;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.RequestException;
import io.netty.buffer.ByteBuf;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The commands and the state of one RESP connection. It runs one command at a time. */
final class IndexSession {
  private static final int MAX_WRONG_PASSWORD_COUNT = 3;

  /** The release that introduced {@code GEOSEARCH}, for clients that check it. */
  private static final String REDIS_VERSION = "6.2.0";

  private static final Set<String> QUERIES = Set.of("GEOSEARCH", "GEOPOS");
  private static final Set<String> LOGIN_COMMANDS = Set.of("AUTH", "HELLO", "QUIT");

  private final LiveIndex live;
  private final Authenticator authenticator;
  private final @Nullable SocketAddress remoteAddress;
  private RespVersion version = RespVersion.RESP2;
  private @Nullable String userName;
  private byte[] password = {};
  private int wrongPasswordCount;
  private boolean hasQuit;

  IndexSession(LiveIndex live, Authenticator authenticator, @Nullable SocketAddress remoteAddress) {
    this.live = live;
    this.authenticator = authenticator;
    this.remoteAddress = remoteAddress;
  }

  /** Returns null without a login, and once its user or password has been removed. */
  private @Nullable Principal findPrincipal() {
    return authenticator.findClient(userName, password);
  }

  boolean isAuthenticated() {
    return findPrincipal() != null;
  }

  boolean isClosing() {
    return hasQuit || wrongPasswordCount >= MAX_WRONG_PASSWORD_COUNT;
  }

  /** Returns whether the command can take long, so that a network thread must not run it. */
  boolean isQuery(byte[][] arguments) {
    return QUERIES.contains(getKeyword(arguments[0])) && isAuthenticated();
  }

  private static String getKeyword(byte[] argument) {
    return new String(argument, US_ASCII).toUpperCase(Locale.ROOT);
  }

  /** Writes exactly one reply to {@code output}, which is empty. */
  void runCommand(byte[][] arguments, ByteBuf output) {
    try {
      String name = getKeyword(arguments[0]);
      if (!LOGIN_COMMANDS.contains(name) && !isAuthenticated()) {
        throw new RequestException(ErrorCode.NOAUTH, "Authentication required.");
      }
      dispatchCommand(name, arguments, output);
    } catch (RequestException e) {
      RespWriter.writeError(output.clear(), e.getCode(), String.valueOf(e.getMessage()));
    }
  }

  private void dispatchCommand(String name, byte[][] arguments, ByteBuf output) {
    switch (name) {
      case "GEOSEARCH", "GEOPOS" -> runQuery(name, arguments, output);
      case "AUTH" -> {
        checkArgumentCount(arguments, 1, 2);
        if (tryLogIn(
            arguments.length == 3 ? arguments[1] : null, arguments[arguments.length - 1], output)) {
          RespWriter.writeSimpleString(output, "OK");
        }
      }
      case "HELLO" -> runHello(arguments, output);
      case "PING", "ECHO" -> {
        checkArgumentCount(arguments, name.equals("ECHO") ? 1 : 0, 1);
        if (arguments.length == 1) {
          RespWriter.writeSimpleString(output, "PONG");
        } else {
          RespWriter.writeBulkString(output, arguments[1]);
        }
      }
      case "INFO" -> RespWriter.writeBulkString(output, describeServer());
      case "COMMAND" -> RespWriter.writeArrayHeader(output, 0);
      case "CLIENT", "SELECT", "QUIT" -> {
        hasQuit = name.equals("QUIT");
        String first = arguments.length > 1 ? getKeyword(arguments[1]) : "";
        if (!hasQuit
            && !Set.of("CLIENT SETINFO", "CLIENT SETNAME", "SELECT 0")
                .contains(name + " " + first)) {
          throw new RequestException(
              "an indexer supports only CLIENT SETINFO, CLIENT SETNAME and SELECT 0");
        }
        RespWriter.writeSimpleString(output, "OK");
      }
      default ->
          throw new RequestException(
              "unknown command %s; an indexer answers GEOSEARCH and GEOPOS, and the nodes take writes"
                  .formatted(Arguments.quoteArgument(arguments[0])));
    }
  }

  private static void checkArgumentCount(byte[][] arguments, int minCount, int maxCount) {
    if (arguments.length - 1 < minCount || arguments.length - 1 > maxCount) {
      throw new RequestException("wrong number of arguments for " + getKeyword(arguments[0]));
    }
  }

  private void runQuery(String name, byte[][] arguments, ByteBuf output) {
    checkArgumentCount(arguments, 1, Integer.MAX_VALUE);
    Caller caller =
        authenticator.createCaller(
            Objects.requireNonNullElse(findPrincipal(), Principal.ANONYMOUS), remoteAddress);
    if (!caller.principal().canReadAnyKey()) {
      throw caller.denyAction(name);
    }
    String indexName = live.definition().name();
    if (!Arrays.equals(arguments[1], indexName.getBytes(US_ASCII))) {
      throw new RequestException(
          "this indexer has the index '%s', and not %s"
              .formatted(indexName, Arguments.quoteArgument(arguments[1])));
    }
    String loadingMessage = live.findLoadingMessage();
    var commands = new GeoCommands(live.index(), caller, version);
    if (loadingMessage != null) {
      RespWriter.writeError(output, "LOADING " + loadingMessage);
    } else if (name.equals("GEOPOS")) {
      commands.writePositions(arguments, output);
    } else {
      commands.writeSearchResult(arguments, output);
    }
  }

  /** Writes an error if it returns false. */
  private boolean tryLogIn(byte @Nullable [] nameBytes, byte[] candidate, ByteBuf output) {
    String name = nameBytes == null ? null : new String(nameBytes, ISO_8859_1);
    if (authenticator.findClient(name, candidate) == null) {
      wrongPasswordCount++;
      authenticator.recordFailedLogin(
          Authenticator.Protocol.RESP, remoteAddress, name, "client password");
      RespWriter.writeError(output, "WRONGPASS invalid username-password pair");
      return false;
    }
    wrongPasswordCount = 0;
    userName = name;
    password = candidate;
    return true;
  }

  private void runHello(byte[][] arguments, ByteBuf output) {
    String number = arguments.length > 1 ? getKeyword(arguments[1]) : null;
    if (number != null && !number.equals("2") && !number.equals("3")) {
      RespWriter.writeError(output, "NOPROTO unsupported protocol version");
      return;
    }
    for (int index = 2; index < arguments.length; index += 2) {
      String option = getKeyword(arguments[index]);
      if (option.equals("AUTH") && index + 2 < arguments.length) {
        index++;
        if (!tryLogIn(arguments[index], arguments[index + 1], output)) {
          return;
        }
      } else if (!option.equals("SETNAME") || index + 1 == arguments.length) {
        throw new RequestException("expected HELLO [2|3 [AUTH user password] [SETNAME name]]");
      }
    }
    if (!isAuthenticated()) {
      throw new RequestException(ErrorCode.NOAUTH, "Authentication required.");
    }
    if (number != null) {
      version = number.equals("3") ? RespVersion.RESP3 : RespVersion.RESP2;
    }
    List<String> texts =
        List.of(
            "server",
            "weir-indexer",
            "version",
            REDIS_VERSION,
            "mode",
            "standalone",
            "role",
            "master");
    RespWriter.writeMapHeader(output, version, texts.size() / 2 + 3);
    texts.forEach(text -> RespWriter.writeBulkString(output, text));
    RespWriter.writeBulkString(output, "proto");
    RespWriter.writeInteger(output, version == RespVersion.RESP3 ? 3 : 2);
    RespWriter.writeBulkString(output, "id");
    RespWriter.writeInteger(output, 0);
    RespWriter.writeBulkString(output, "modules");
    RespWriter.writeArrayHeader(output, 0);
  }

  private String describeServer() {
    FeedFollower.Status status = live.feedStatus().get();
    return String.join(
        "\r\n",
        "# Server",
        "redis_version:" + REDIS_VERSION,
        "redis_mode:standalone",
        "role:master",
        "loading:" + (status.isLoaded() ? 0 : 1),
        "weir_index:" + live.definition().name(),
        "weir_index_lag_ms:" + status.lagMs(),
        "");
  }
}
