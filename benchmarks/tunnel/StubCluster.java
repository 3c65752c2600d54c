import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.*;
import dev.weir.protocol.direct.*;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import java.net.InetSocketAddress;
import java.util.*;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Nodes that store nothing, with the latencies of loaded ones: a wait for the next pass, a commit,
 * and pauses. Arguments: HOST FIRST_PORT NODE_COUNT HOLDS_READ_REPLIES STOPPED_ZONE_COUNT.
 */
public final class StubCluster {
  static final int ZONE_COUNT = 3;
  static final int PARTITIONS_PER_NODE = 4;
  static final double PASS_MS = 2;
  static final double MEAN_PAUSE_MS = 9;
  static final byte[] VALUE = new byte[1024];
  static final Random RANDOM = new Random(1);

  static byte[] slotTable;
  static boolean holdsReadReplies;

  static double getMillis() {
    return System.nanoTime() / 1e6;
  }

  static final class Node {
    final long vote;
    final double pauseShare;
    double pauseStartMs;
    double pauseEndMs = getMillis();

    Node(int index) {
      vote = ReplicaAck.createVote(1, 1, 1 << (index % ZONE_COUNT));
      pauseShare = index % 40 == 7 ? 0.45 : index % 10 == 4 ? 0.2 : 0.03;
    }

    /** Returns the first time from {@code timeMs} on at which the node runs. */
    double skipPause(double timeMs) {
      while (pauseEndMs < timeMs) {
        pauseStartMs =
            pauseEndMs + RANDOM.nextExponential() * MEAN_PAUSE_MS * (1 - pauseShare) / pauseShare;
        pauseEndMs =
            pauseStartMs
                + (RANDOM.nextInt(16) == 0 ? RANDOM.nextDouble(10, 100) : RANDOM.nextDouble(2, 10));
      }
      return timeMs >= pauseStartMs ? pauseEndMs : timeMs;
    }
  }

  static final class Session extends SimpleChannelInboundHandler<ByteBuf> {
    final RequestDecoder decoder = new RequestDecoder();
    final Node node;
    long commandIndex = -1;

    Session(Node node) {
      this.node = node;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
      ByteBuf prompt = context.alloc().ioBuffer();
      ByteBuf committed = context.alloc().ioBuffer();
      boolean hasPing = false;
      while (decoder.decode(input) instanceof Request.Command command) {
        String name = new String(command.arguments()[0], UTF_8);
        ByteBuf output = name.equals("DIRECT.WRITE") || name.equals("KV.PUT") ? committed : prompt;
        hasPing |= name.equals("PING");
        if (commandIndex >= 0) {
          RespWriter.writeUnorderedHeader(output, commandIndex++);
        }
        writeReply(name, command.arguments(), output);
      }
      if (holdsReadReplies && !hasPing && committed.isReadable()) {
        committed.writeBytes(prompt);
      }
      double passMs = node.skipPause(getMillis() + RANDOM.nextDouble(PASS_MS));
      sendAt(context, prompt, passMs);
      sendAt(context, committed, node.skipPause(passMs + 1 + RANDOM.nextExponential()));
    }

    static void sendAt(ChannelHandlerContext context, ByteBuf output, double timeMs) {
      if (output.isReadable()) {
        long delayNanos = (long) ((timeMs - getMillis()) * 1e6);
        context
            .executor()
            .schedule(() -> context.writeAndFlush(output), delayNanos, TimeUnit.NANOSECONDS);
      } else {
        output.release();
      }
    }

    void writeReply(String name, byte[][] arguments, ByteBuf output) {
      switch (name.equals("CLUSTER") ? new String(arguments[1], UTF_8) : name) {
        case "DIRECT.WRITE" -> {
          var reply = new WriteFrameReply();
          for (int count = WriteFrame.getRecordCount(arguments[1]); count > 0; count--) {
            reply.addAck(node.vote);
          }
          RespWriter.writeBulkString(output, reply.toByteArray());
        }
        case "DIRECT.READ" -> {
          output.writeCharSequence("*6\r\n:" + node.vote + "\r\n" + ":1\r\n".repeat(4), UTF_8);
          if (new String(arguments[2], UTF_8).equals("SECONDARY")) {
            output.writeCharSequence("$-1\r\n", UTF_8);
          } else {
            writeReadResult(output);
          }
        }
        case "DIRECT.CLOCK" -> {
          String time = ":" + System.currentTimeMillis() + "\r\n";
          output.writeCharSequence(
              "*6\r\n:" + node.hashCode() + "\r\n" + time.repeat(3) + ":0\r\n:0\r\n", UTF_8);
        }
        case "KV.GET" -> writeReadResult(output);
        case "INFO" -> RespWriter.writeBulkString(output, ClusterFingerprint.INFO_FIELD + ":stub");
        case "SLOTTABLE" -> RespWriter.writeBulkString(output, slotTable);
        default -> {
          commandIndex = name.equals("KV.UNORDERED") ? 0 : commandIndex;
          RespWriter.writeSimpleString(output, "OK");
        }
      }
    }

    static void writeReadResult(ByteBuf output) {
      output.writeCharSequence("*3\r\n$3\r\nctx\r\n*1\r\n*4\r\n", UTF_8);
      RespWriter.writeBulkString(output, VALUE);
      output.writeCharSequence("$1\r\nw\r\n:1\r\n:1\r\n+QUORUM\r\n", UTF_8);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  /** A partition has one node of each zone, and they are neighbours on a circle. */
  static byte[] createSlotTable(List<InetSocketAddress> addresses) {
    int partitionCount = PARTITIONS_PER_NODE * addresses.size();
    List<SlotTable.Range> ranges = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      int first = index / PARTITIONS_PER_NODE;
      int second = 1 + ZONE_COUNT * (index % 2);
      int third = 2 + ZONE_COUNT * (index / 2 % 2);
      List<InetSocketAddress> holders =
          IntStream.of(0, second, third, ZONE_COUNT)
              .mapToObj(offset -> addresses.get((first + offset) % addresses.size()))
              .toList();
      ranges.add(
          new SlotTable.Range(
              index * Slots.SLOT_COUNT / partitionCount,
              (index + 1) * Slots.SLOT_COUNT / partitionCount - 1,
              holders.subList(0, ZONE_COUNT),
              holders.subList(ZONE_COUNT, holders.size())));
    }
    return new SlotTable(ranges).encode();
  }

  public static void main(String[] arguments) {
    int firstPort = Integer.parseInt(arguments[1]);
    List<InetSocketAddress> addresses =
        IntStream.range(0, Integer.parseInt(arguments[2]))
            .mapToObj(index -> new InetSocketAddress(arguments[0], firstPort + index))
            .toList();
    holdsReadReplies = Boolean.parseBoolean(arguments[3]);
    slotTable = createSlotTable(addresses);
    var eventLoops = new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory());
    for (int index = 0; index < addresses.size(); index++) {
      if (index % ZONE_COUNT >= ZONE_COUNT - Integer.parseInt(arguments[4])) {
        continue;
      }
      var node = new Node(index);
      EventLoop eventLoop = eventLoops.next();
      new ServerBootstrap()
          .group(eventLoop)
          .channel(EpollServerSocketChannel.class)
          .childHandler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  channel.pipeline().addLast(new Session(node));
                }
              })
          .bind(addresses.get(index))
          .syncUninterruptibly();
    }
    System.out.println("ready");
  }
}
