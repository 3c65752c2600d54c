package dev.weir.indexer.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.weir.protocol.ClusterFingerprint;
import dev.weir.protocol.CursorFlags;
import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import dev.weir.protocol.RespVersion;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.SlotTable;
import dev.weir.protocol.Slots;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Serves the change feed of a large fleet on loopback ports, as 120 nodes would, but stores
 * nothing. Each vehicle drives in a circle, and reports every 10 s.
 */
final class SyntheticCluster implements AutoCloseable {
  static final int NODE_COUNT = 120;

  private static final long INTERVAL_MS = 10_000;
  private static final int THREAD_COUNT = 8;
  private static final int PARTITION_COUNT = 1_024;
  private static final int PAGE_KEY_COUNT = 900;
  private static final byte[] CONTEXT = "c".repeat(96).getBytes(UTF_8);

  private final int vehicleCount;
  private final long startMs = System.currentTimeMillis() - INTERVAL_MS;
  private final double[] centers;
  private final char[] slots;
  private final byte[] slotTable;
  private final Map<String, int[]> vehiclesBySlots = new ConcurrentHashMap<>();
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(THREAD_COUNT, NioIoHandler.newFactory());
  private volatile long endMs = Long.MAX_VALUE;

  /** Three fifths of the vehicles are in 200 cities of Zipf's sizes, and the rest anywhere. */
  SyntheticCluster(int vehicleCount, int firstPort) {
    this.vehicleCount = vehicleCount;
    centers = new double[2 * vehicleCount];
    slots = new char[vehicleCount];
    var random = new SplittableRandom(1);
    for (int vehicle = 0; vehicle < vehicleCount; vehicle++) {
      int city = (int) Math.pow(200, random.nextDouble());
      var area = new SplittableRandom(vehicle % 5 < 3 ? city : random.nextLong());
      centers[2 * vehicle] = area.nextDouble(-9, 35) + 0.15 * random.nextGaussian();
      centers[2 * vehicle + 1] = area.nextDouble(37, 60) + 0.1 * random.nextGaussian();
      slots[vehicle] = (char) Slots.getSlot(getKey(vehicle).getBytes(UTF_8));
    }
    List<InetSocketAddress> addresses =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(
                index -> new InetSocketAddress(InetAddress.getLoopbackAddress(), firstPort + index))
            .toList();
    int slotCount = Slots.SLOT_COUNT / PARTITION_COUNT;
    List<SlotTable.Range> ranges = new ArrayList<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      int first = partition * NODE_COUNT / PARTITION_COUNT;
      ranges.add(
          new SlotTable.Range(
              partition * slotCount,
              (partition + 1) * slotCount - 1,
              IntStream.range(first, first + 3)
                  .mapToObj(it -> addresses.get(it % NODE_COUNT))
                  .toList()));
    }
    slotTable = new SlotTable(ranges).encode();
    var bootstrap =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new Connection());
                  }
                });
    addresses.forEach(address -> bootstrap.bind(address).syncUninterruptibly());
  }

  static String getKey(int vehicle) {
    return "vehicle:{" + vehicle + "}:status";
  }

  void stopReports() {
    endMs = System.currentTimeMillis();
  }

  private long getTimeMs(int vehicle, long sequence) {
    return startMs + sequence * INTERVAL_MS + INTERVAL_MS * vehicle / vehicleCount;
  }

  long getLatestSequence(int vehicle) {
    return (Math.min(endMs, System.currentTimeMillis()) - getTimeMs(vehicle, 0)) / INTERVAL_MS;
  }

  /** Axis 0 is the longitude. A vehicle moves about 170 m between two reports. */
  double getCoordinate(int vehicle, long sequence, int axis) {
    double degrees =
        centers[2 * vehicle + axis]
            + 0.02 * Math.sin(vehicle + 0.1 * sequence + axis * Math.PI / 2);
    return Math.round(degrees * 1e6) / 1e6;
  }

  /**
   * A cursor is an index into the repeated list of the slots' vehicles. Its first pass is the scan.
   */
  private void writePage(List<String> arguments, ByteBuf output) {
    int slotsIndex = arguments.indexOf("SLOTS");
    int firstSlot = Integer.parseInt(arguments.get(slotsIndex + 1));
    int lastSlot = Integer.parseInt(arguments.get(slotsIndex + 2));
    int[] vehicles =
        vehiclesBySlots.computeIfAbsent(
            firstSlot + "-" + lastSlot,
            unused ->
                IntStream.range(0, vehicleCount)
                    .filter(it -> slots[it] >= firstSlot && slots[it] <= lastSlot)
                    .toArray());
    long nowMs = Math.min(endMs, System.currentTimeMillis());
    long first =
        arguments.get(1).equals("START") ? 0 : Long.parseLong(arguments.get(1).substring(1));
    long end = first;
    while (end - first < PAGE_KEY_COUNT
        && getTimeMs(vehicles[(int) (end % vehicles.length)], end / vehicles.length) <= nowMs) {
      end++;
    }
    boolean hasBacklog = end - first == PAGE_KEY_COUNT;
    RespWriter.writeArrayHeader(output, 2);
    RespWriter.writeBulkString(
        output, CursorFlags.encodePrefix(hasBacklog, !hasBacklog) + Long.toString(end));
    RespWriter.writeArrayHeader(output, (int) (end - first));
    for (long index = first; index < end; index++) {
      writeEntry(vehicles[(int) (index % vehicles.length)], output);
    }
  }

  private void writeEntry(int vehicle, ByteBuf output) {
    long sequence = getLatestSequence(vehicle);
    RespWriter.writeArrayHeader(output, 3);
    RespWriter.writeBulkString(output, getKey(vehicle));
    RespWriter.writeArrayHeader(output, 3);
    RespWriter.writeBulkString(output, CONTEXT);
    RespWriter.writeArrayHeader(output, 1);
    RespWriter.writeArrayHeader(output, 4);
    RespWriter.writeBulkString(
        output,
        "{\"depot_id\":"
            + vehicle / 500
            + ",\"lon\":"
            + NumberOutput.toString(getCoordinate(vehicle, sequence, 0), true)
            + ",\"lat\":"
            + NumberOutput.toString(getCoordinate(vehicle, sequence, 1), true)
            + ",\"speed\":"
            + (vehicle + 7 * sequence) % 130
            + "}");
    RespWriter.writeBulkString(output, "vehicle-" + vehicle);
    RespWriter.writeBulkDecimal(output, sequence);
    RespWriter.writeInteger(output, getTimeMs(vehicle, sequence));
    RespWriter.writeBulkString(output, "QUORUM");
    RespWriter.writeArrayHeader(output, 1);
    RespWriter.writeNull(output, RespVersion.RESP2);
  }

  private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private final RequestDecoder decoder = new RequestDecoder();
    private boolean isUnordered;
    private long commandIndex;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
      while (decoder.decode(input) instanceof Request.Command command) {
        List<String> arguments =
            Stream.of(command.arguments()).map(it -> new String(it, UTF_8)).toList();
        ByteBuf output = context.alloc().ioBuffer();
        if (isUnordered) {
          RespWriter.writeUnorderedHeader(output, commandIndex++);
        }
        isUnordered |= arguments.get(0).equals("KV.UNORDERED");
        switch (arguments.get(arguments.get(0).equals("CLUSTER") ? 1 : 0)) {
          case "KV.CHANGES" -> writePage(arguments, output);
          case "INFO" ->
              RespWriter.writeBulkString(output, ClusterFingerprint.INFO_FIELD + ":synthetic");
          case "SLOTTABLE" -> RespWriter.writeBulkString(output, slotTable);
          default -> RespWriter.writeSimpleString(output, "OK");
        }
        context.writeAndFlush(output);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close(); // The indexer has exited.
    }
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
