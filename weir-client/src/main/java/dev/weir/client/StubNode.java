package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.ClusterFingerprint;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.SlotTable;
import dev.weir.protocol.Slots;
import dev.weir.protocol.direct.ReplicaAck;
import dev.weir.protocol.direct.WriteFrame;
import dev.weir.protocol.direct.WriteFrameReply;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The other end of one connection of {@link ClientWarmUp}. It stores nothing, and gives each
 * command a reply of the right shape. Event loop only.
 */
final class StubNode extends SimpleChannelInboundHandler<ByteBuf> {
  /** These only name channels inside the JVM; see {@link Transport#toLocalAddress}. */
  static final List<InetSocketAddress> ADDRESSES =
      IntStream.of(1, 2, 3)
          .mapToObj(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
          .toList();

  private static final byte[] SLOT_TABLE =
      new SlotTable(List.of(new SlotTable.Range(0, Slots.SLOT_COUNT - 1, ADDRESSES))).encode();

  private final RequestDecoder decoder = new RequestDecoder();
  private final long vote;
  private boolean isUnordered;
  private long commandIndex;

  StubNode(InetSocketAddress address) {
    vote = ReplicaAck.createVote(1, 1, 1 << ADDRESSES.indexOf(address));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    ByteBuf output = context.alloc().ioBuffer();
    while (decoder.decode(input) instanceof Request.Command command) {
      if (isUnordered) {
        RespWriter.writeUnorderedHeader(output, commandIndex++);
      }
      writeReply(command.arguments(), output);
    }
    context.writeAndFlush(output, context.voidPromise());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close(); // The client fails its requests.
  }

  private void writeReply(byte[][] arguments, ByteBuf output) {
    String name = new String(arguments[0], UTF_8);
    switch (name.equals("CLUSTER") ? new String(arguments[1], UTF_8) : name) {
      case "DIRECT.WRITE" -> {
        var reply = new WriteFrameReply();
        for (int index = 0; index < WriteFrame.getRecordCount(arguments[1]); index++) {
          reply.addAck(vote);
        }
        RespWriter.writeBulkString(output, reply.toByteArray());
      }
      case "DIRECT.READ" -> {
        RespWriter.writeArrayHeader(output, 6);
        writeIntegers(output, vote, 1, 1, 1, 1);
        writeReadResult(output, arguments[1]);
      }
      case "DIRECT.CLOCK" -> {
        long nowMs = System.currentTimeMillis();
        RespWriter.writeArrayHeader(output, 6);
        writeIntegers(output, vote, nowMs, nowMs, nowMs, 0, 0);
      }
      case "KV.GET" -> writeReadResult(output, arguments[1]);
      case "KV.PUT", "CLIENT", "PING", "KV.UNORDERED" -> {
        isUnordered |= name.equals("KV.UNORDERED");
        RespWriter.writeSimpleString(output, "OK");
      }
      case "INFO" -> RespWriter.writeBulkString(output, ClusterFingerprint.INFO_FIELD + ":stub");
      case "SLOTTABLE" -> RespWriter.writeBulkString(output, SLOT_TABLE);
      default -> RespWriter.writeError(output, ErrorCode.ERR, "unknown command name=" + name);
    }
  }

  private static void writeReadResult(ByteBuf output, byte[] key) {
    RespWriter.writeArrayHeader(output, 3);
    RespWriter.writeBulkString(output, "context");
    RespWriter.writeArrayHeader(output, 1);
    RespWriter.writeArrayHeader(output, 4);
    RespWriter.writeBulkString(output, key);
    RespWriter.writeBulkString(output, "writer");
    writeIntegers(output, 1, 1);
    RespWriter.writeSimpleString(output, ReadSource.QUORUM.name());
  }

  private static void writeIntegers(ByteBuf output, long... values) {
    for (long value : values) {
      RespWriter.writeInteger(output, value);
    }
  }
}
