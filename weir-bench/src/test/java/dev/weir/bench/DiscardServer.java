package dev.weir.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.SlotTable;
import dev.weir.protocol.Slots;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Loopback nodes that acknowledge every write and store nothing, with one thread per connection.
 * {@link #main} serves as the target when measuring the generator alone.
 */
final class DiscardServer implements AutoCloseable {
  private static final int NODE_COUNT = 3;
  private static final int BUFFER_BYTES = 1 << 18;

  private final List<ServerSocketChannel> listeners = new ArrayList<>();

  /** The names of the commands that get no reply. */
  volatile Predicate<String> ignoredCommands = name -> false;

  /** With a {@code basePort} of 0, the nodes use ephemeral ports. */
  DiscardServer(int basePort) throws IOException {
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      int port = basePort == 0 ? 0 : basePort + nodeIndex;
      listeners.add(
          ServerSocketChannel.open()
              .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
    }
    listeners.forEach(listener -> new Thread(() -> acceptConnections(listener)).start());
  }

  public static void main(String[] arguments) throws IOException {
    System.out.println(new DiscardServer(Integer.parseInt(arguments[0])).getHost());
  }

  String getHost() {
    return "127.0.0.1:" + getPort(0);
  }

  private int getPort(int nodeIndex) {
    return listeners.get(nodeIndex).socket().getLocalPort();
  }

  private void acceptConnections(ServerSocketChannel listener) {
    try {
      while (true) {
        SocketChannel connection = listener.accept();
        new Thread(() -> serveConnection(connection, listeners.indexOf(listener))).start();
      }
    } catch (IOException expected) {
      // The listener was closed.
    }
  }

  private void serveConnection(SocketChannel connection, int nodeIndex) {
    RequestDecoder decoder = new RequestDecoder();
    ByteBuf input = Unpooled.directBuffer(BUFFER_BYTES);
    ByteBuf output = Unpooled.directBuffer(BUFFER_BYTES);
    // The replies of the handshake, up to KV.UNORDERED, have no header.
    long commandIndex = -1;
    try (connection) {
      connection.socket().setTcpNoDelay(true);
      while (input.clear().writeBytes(connection, BUFFER_BYTES) >= 0) {
        for (Request request; (request = decoder.decode(input)) != null; ) {
          byte[][] arguments = ((Request.Command) request).arguments();
          String name = new String(arguments[0], UTF_8);
          if (!ignoredCommands.test(name)) {
            if (commandIndex >= 0) {
              RespWriter.writeUnorderedHeader(output, commandIndex);
            }
            writeReply(output, arguments, nodeIndex);
          }
          if (commandIndex >= 0 || name.equals("KV.UNORDERED")) {
            commandIndex++;
          }
        }
        while (output.isReadable()) {
          output.readBytes(connection, output.readableBytes());
        }
        output.clear();
      }
    } catch (IOException expected) {
      // The client reset the connection.
    } finally {
      input.release();
      output.release();
    }
  }

  private void writeReply(ByteBuf output, byte[][] arguments, int nodeIndex) {
    switch (new String(arguments[0], UTF_8)) {
      case "CLUSTER" -> writeSlots(output);
      case "INFO" ->
          RespWriter.writeBulkString(
              output,
              "# Server\r\nweir_node_name:n%d\r\nweir_partition_count:256\r\n".formatted(nodeIndex)
                  + "weir_epoch:7\r\nused_cpu_sys:1.5\r\nused_cpu_user:2.25\r\nused_memory_rss:4096\r\n");
      case "KV.REPLICAS" -> output.writeCharSequence("*3\r\n+n0\r\n+n1\r\n+n2\r\n", UTF_8);
      case "KV.GET" -> writeAbsent(output, "QUORUM");
      case "KV.LOCAL" -> writeAbsent(output, "LOCAL");
      case "KV.LOCALSEQ" -> {
        RespWriter.writeArrayHeader(output, arguments.length - 1);
        output.writeCharSequence("$-1\r\n".repeat(arguments.length - 1), UTF_8);
      }
      case "KV.MGET" -> {
        RespWriter.writeArrayHeader(output, arguments.length - 1);
        for (int index = 1; index < arguments.length; index++) {
          writeAbsent(output, "QUORUM");
        }
      }
      default -> RespWriter.writeSimpleString(output, "OK");
    }
  }

  private static void writeAbsent(ByteBuf output, String source) {
    output.writeCharSequence("*3\r\n$0\r\n\r\n*0\r\n", UTF_8);
    RespWriter.writeBulkString(output, source);
  }

  private void writeSlots(ByteBuf output) {
    List<SlotTable.Range> ranges = new ArrayList<>();
    for (int index = 0; index < NODE_COUNT; index++) {
      List<InetSocketAddress> replicas = new ArrayList<>();
      for (int offset = 0; offset < NODE_COUNT; offset++) {
        replicas.add(
            InetSocketAddress.createUnresolved(
                "127.0.0.1", getPort((index + offset) % NODE_COUNT)));
      }
      ranges.add(
          new SlotTable.Range(
              index * Slots.SLOT_COUNT / NODE_COUNT,
              (index + 1) * Slots.SLOT_COUNT / NODE_COUNT - 1,
              replicas));
    }
    RespWriter.writeBulkString(output, new SlotTable(ranges).encode());
  }

  @Override
  public void close() throws IOException {
    for (ServerSocketChannel listener : listeners) {
      listener.close();
    }
  }
}
