package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.RespWriter;
import dev.weir.protocol.SlotTable;
import dev.weir.protocol.Slots;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** RESP servers on loopback that store nothing. Node {@code i} is first for the i-th slot range. */
final class MockCluster implements AutoCloseable {
  final List<MockNode> nodes = new CopyOnWriteArrayList<>();
  volatile String password;
  volatile SslContext sslContext;

  /** Added to each range's node index, to simulate a ring change. */
  volatile int rotation;

  private final EventLoopGroup eventLoops;

  MockCluster(int nodeCount, int threadCount) {
    eventLoops = new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new MockNode(this, eventLoops));
    }
  }

  WeirClientBuilder createBuilder() {
    return WeirClient.builder()
        .seeds(nodes.stream().map(node -> node.address).toList())
        .eventLoopThreadCount(2);
  }

  /** The nodes read no request while {@code task} runs, if they have one thread. */
  void runOnEventLoop(Runnable task) {
    eventLoops.submit(task).syncUninterruptibly();
  }

  /** Returns once the nodes have read their sockets and sent the replies. */
  void waitForPass() {
    // A timer that is set in one pass runs only after the sockets have been polled again.
    eventLoops.schedule(() -> {}, 1, TimeUnit.NANOSECONDS).awaitUninterruptibly();
    eventLoops.schedule(() -> {}, 100, TimeUnit.MICROSECONDS).awaitUninterruptibly();
  }

  /** Returns a key in the slot range {@code rangeIndex} that ends with {@code suffix}. */
  byte[] createKey(int rangeIndex, Object suffix) {
    // Numbered keys have their own tags, so that no flow's window limits them.
    String tagPrefix = suffix instanceof Integer ? suffix + "." : "";
    for (int tag = 0; ; tag++) {
      byte[] key = ("{" + tagPrefix + tag + "}" + suffix).getBytes(UTF_8);
      int slot = Slots.getSlot(key);
      if (slot >= getFirstSlot(rangeIndex) && slot < getFirstSlot(rangeIndex + 1)) {
        return key;
      }
    }
  }

  private int getFirstSlot(int rangeIndex) {
    return rangeIndex * Slots.SLOT_COUNT / nodes.size();
  }

  void writeSlots(ByteBuf output) {
    List<SlotTable.Range> ranges = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      List<InetSocketAddress> holders = new ArrayList<>();
      for (int offset = 0; offset < nodes.size(); offset++) {
        holders.add(
            InetSocketAddress.createUnresolved(
                "127.0.0.1",
                nodes.get((index + rotation + offset) % nodes.size()).address.getPort()));
      }
      int replicaCount = Math.min(3, nodes.size());
      ranges.add(
          new SlotTable.Range(
              getFirstSlot(index),
              getFirstSlot(index + 1) - 1,
              holders.subList(0, replicaCount),
              holders.subList(replicaCount, holders.size())));
    }
    RespWriter.writeBulkString(output, new SlotTable(ranges).encode());
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
