package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.user.UserTable;
import dev.weir.protocol.ErrorCode;
import dev.weir.server.auth.Principal;
import dev.weir.server.auth.UserDirectory;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.DataService;
import dev.weir.server.data.HotKeys;
import dev.weir.server.data.ReadScope;
import dev.weir.server.data.RequestException;
import dev.weir.server.load.ProxyReports;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A node's {@link EndpointCommands}. Thread ownership: the event loop only. */
final class NodeCommands implements EndpointCommands {
  private final EventLoop loop;
  private final DataService service;
  private final DataCommands data;
  private final DirectCommands direct;
  private final NodeClusterCommands cluster;
  private final UserDirectory users;
  private final ProxyReports proxyReports;

  NodeCommands(
      EventLoop loop,
      DataService service,
      DataCommands data,
      NodeClusterCommands cluster,
      UserDirectory users,
      ProxyReports proxyReports) {
    this.proxyReports = proxyReports;
    this.users = users;
    this.loop = loop;
    this.service = service;
    this.data = data;
    this.cluster = cluster;
    direct = new DirectCommands(data, service, new DictionaryLimit(loop));
  }

  private static ReplyWriter describeHotKey(HotKeys.HotKey hotKey) {
    return ReplyWriter.ofArray(
        ReplyWriter.ofBytes(hotKey.key()),
        ReplyWriter.ofText(Double.toString(hotKey.writesPerSecond())),
        ReplyWriter.ofText(Double.toString(hotKey.readsPerSecond())));
  }

  @Override
  public @Nullable ReplyWriter startCommand(
      Session session, Call call, Command command, byte[][] arguments) {
    return switch (command) {
      case DIRECT_WRITE -> direct.startWrites(session, call, arguments[1]);
      case DIRECT_READ -> direct.startRead(session, call, arguments);
      case DIRECT_CLOCK -> direct.startClockSample(session, call, arguments[1]);
      case DIRECT_DICTIONARY -> direct.setDictionary(session, arguments[1]);
      case KV_RANGE, KV_SCAN, KV_CHANGES ->
          startPageRead(session, call, session.getPrincipal(), command, arguments);
      case KV_PROXYREPORT -> {
        proxyReports.addReport(session.caller, arguments[1]);
        yield ReplyWriter.OK;
      }
      case KV_AS -> startPageReadAsUser(session, call, arguments);
      case KV_USERS ->
          describeUsers(session, call, Arguments.parseInteger("version", arguments[1], 0));
      case KV_HOTKEYS ->
          ReplyWriter.ofArray(
              service.getHotKeys().listKeys().stream()
                  .filter(hotKey -> session.getPrincipal().canRead(hotKey.key()))
                  .map(NodeCommands::describeHotKey)
                  .toList());
      case KV_REPLICAS -> cluster.listReplicas(arguments[1]);
      default -> throw new IllegalArgumentException("not an endpoint command: " + command);
    };
  }

  private @Nullable ReplyWriter startPageRead(
      Session session, Call call, Principal principal, Command command, byte[][] arguments) {
    ReadScope scope = principal.getReadScope();
    return data.startPageRead(
        switch (command) {
          case KV_RANGE ->
              new RangeRead(
                  loop,
                  service,
                  session,
                  call,
                  scope,
                  RangeRead.parseQuery(arguments, scope),
                  /* showsExpiry= */ false,
                  data.parseProjection(RangeRead.findFieldList(arguments)));
          case KV_SCAN ->
              new RangeRead(
                  loop,
                  service,
                  session,
                  call,
                  scope,
                  ScanOptions.parseQuery(arguments, scope),
                  ScanOptions.hasScanExpiryOption(arguments),
                  data.parseProjection(ScanOptions.findScanFieldList(arguments)));
          default ->
              new ChangeRead(
                  loop,
                  service,
                  session,
                  call,
                  principal,
                  ScanOptions.parseChangeQuery(arguments, scope),
                  ScanOptions.hasExpiryOption(arguments),
                  data.parseProjection(ScanOptions.findChangeFieldList(arguments)));
        });
  }

  /** Runs {@code KV.AS user command argument...}, which a proxy sends for its client. */
  private @Nullable ReplyWriter startPageReadAsUser(
      Session session, Call call, byte[][] arguments) {
    byte[][] query = Arrays.copyOfRange(arguments, 2, arguments.length);
    Command command = Command.findByName(query[0]);
    if (command == null || !command.isPageRead()) {
      throw new RequestException("KV.AS runs only KV.RANGE, KV.SCAN and KV.CHANGES");
    }
    Principal user = users.findUser(new String(arguments[1], ISO_8859_1));
    if (user == null) {
      throw new RequestException(
          ErrorCode.NOPERM, "no user is named " + Arguments.quoteArgument(arguments[1]));
    }
    command.checkArgumentCount(query);
    command.checkPermission(session.caller.withPrincipal(user), query);
    return startPageRead(session, call, user, command, query);
  }

  /** Answers with nil unless the table is newer than {@code knownVersion}. */
  private ReplyWriter describeUsers(Session session, Call call, long knownVersion) {
    if (users.getTable().version() <= knownVersion) {
      return ReplyWriter.NULL;
    }
    byte[] table = UserTable.CODEC.toBytes(users.getProxyTable());
    return session.replies.tryReserve(call, table.length)
        ? ReplyWriter.ofBytes(table)
        : ReplyQueue.REPLIES_FULL;
  }
}
