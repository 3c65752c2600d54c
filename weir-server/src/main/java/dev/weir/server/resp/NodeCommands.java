package dev.weir.server.resp;

import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.direct.ValueDecompressor;
import dev.weir.server.data.DataService;
import dev.weir.server.data.HotKeys;
import org.jspecify.annotations.Nullable;

/** A node's {@link EndpointCommands}. Thread ownership: the event loop only. */
final class NodeCommands implements EndpointCommands {
  private final EventLoop loop;
  private final DataService service;
  private final DataCommands data;
  private final DirectCommands direct;
  private final NodeClusterCommands cluster;

  NodeCommands(
      EventLoop loop, DataService service, DataCommands data, NodeClusterCommands cluster) {
    this.loop = loop;
    this.service = service;
    this.data = data;
    this.cluster = cluster;
    direct = new DirectCommands(data, service, new ValueDecompressor());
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
      case KV_RANGE ->
          data.startPageRead(
              new RangeRead(
                  loop,
                  service,
                  session,
                  call,
                  RangeRead.parseQuery(arguments),
                  data.parseProjection(RangeRead.findFieldList(arguments))));
      case KV_SCAN ->
          data.startPageRead(
              new RangeRead(
                  loop,
                  service,
                  session,
                  call,
                  ScanOptions.parseQuery(arguments),
                  data.parseProjection(ScanOptions.findScanFieldList(arguments))));
      case KV_HOTKEYS ->
          ReplyWriter.ofArray(
              service.getHotKeys().listKeys().stream().map(NodeCommands::describeHotKey).toList());
      case KV_CHANGES ->
          data.startPageRead(
              new ChangeRead(
                  loop,
                  service,
                  session,
                  call,
                  ScanOptions.parseChangeQuery(arguments),
                  ScanOptions.hasExpiryOption(arguments),
                  data.parseProjection(ScanOptions.findChangeFieldList(arguments))));
      case KV_REPLICAS -> cluster.listReplicas(arguments[1]);
      default -> throw new IllegalArgumentException("not an endpoint command: " + command);
    };
  }
}
