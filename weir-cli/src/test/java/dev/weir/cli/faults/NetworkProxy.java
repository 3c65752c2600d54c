package dev.weir.cli.faults;

import dev.weir.bench.Outages;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Forwards each node's client and peer port from {@link #HOST}, which the nodes advertise, to the
 * address that they listen on. A blocked direction holds its bytes and delivers them after healing,
 * as TCP does. Thread-safe; each direction of a connection has a thread.
 */
final class NetworkProxy implements AutoCloseable {
  static final String HOST = "127.0.0.2";
  private static final String CLIENT = "client";
  private static final int HANDSHAKE_HEADER_BYTES = 8;
  private static final int POLL_INTERVAL_MS = 20;
  private static final int LIMITED_CHUNK_BYTES = 1_500;

  private record Direction(String source, String destination) {}

  /** A link of limited bandwidth, which all of a node's connections share in one direction. */
  private static final class Bottleneck {
    private final long bitsPerSecond;
    private long idleNanos = System.nanoTime();

    Bottleneck(long bitsPerSecond) {
      this.bitsPerSecond = bitsPerSecond;
    }

    /** Returns the time until {@code byteCount} further bytes have passed. */
    synchronized long reserveNanos(int byteCount) {
      long nowNanos = System.nanoTime();
      idleNanos = Math.max(idleNanos, nowNanos) + byteCount * 8_000_000_000L / bitsPerSecond;
      return idleNanos - nowNanos;
    }
  }

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();
  private final Map<String, Bottleneck> inboundLimits = new ConcurrentHashMap<>();
  private final Map<String, Bottleneck> outboundLimits = new ConcurrentHashMap<>();
  private final Map<String, Long> backgroundByteLimits = new ConcurrentHashMap<>();
  private final AtomicLong closedConnectionCount = new AtomicLong();
  private final Map<String, Integer> clientPorts = new ConcurrentHashMap<>();
  private final Outages outages;

  NetworkProxy(Outages outages) {
    this.outages = outages;
  }

  void addNode(String name, int clientPort) throws IOException {
    clientPorts.put(name, clientPort);
    startListener(name, clientPort, false);
    startListener(name, clientPort + NodeDescriptor.PEER_PORT_OFFSET, true);
  }

  /** Blocks what {@code sources} send to {@code destinations}. Clients reach every node. */
  void blockOneWay(Collection<String> sources, Collection<String> destinations) {
    sources.forEach(s -> destinations.forEach(d -> blockedDirections.add(new Direction(s, d))));
  }

  void partition(Collection<String> firstSide, Collection<String> secondSide) {
    blockOneWay(firstSide, secondSide);
    blockOneWay(secondSide, firstSide);
  }

  /** Limits the node's client and peer traffic, in each direction. */
  void limitBandwidth(String name, long bitsPerSecond) {
    outages.beginOutage(clientPorts.get(name));
    inboundLimits.put(name, new Bottleneck(bitsPerSecond));
    outboundLimits.put(name, new Bottleneck(bitsPerSecond));
  }

  /** Closes each background connection once it has carried {@code byteCount} bytes to the node. */
  void closeBackgroundConnectionsAfter(String name, long byteCount) {
    backgroundByteLimits.put(name, byteCount);
  }

  long getClosedConnectionCount() {
    return closedConnectionCount.get();
  }

  void heal() {
    blockedDirections.clear();
    inboundLimits.keySet().forEach(name -> outages.endOutage(clientPorts.get(name)));
    inboundLimits.clear();
    outboundLimits.clear();
    backgroundByteLimits.clear();
  }

  @SuppressWarnings("AddressSelection") // HOST is a literal, which has one address.
  private void startListener(String name, int port, boolean isPeerPort) throws IOException {
    ServerSocket listener = new ServerSocket(port, 256, InetAddress.getByName(HOST));
    startTask(
        List.of(listener),
        () -> {
          while (true) {
            Socket dialler = listener.accept();
            Socket acceptor = new Socket();
            startTask(
                List.of(dialler, acceptor),
                () -> forwardConnection(dialler, acceptor, name, isPeerPort));
          }
        });
  }

  private void forwardConnection(Socket dialler, Socket acceptor, String name, boolean isPeerPort)
      throws IOException, InterruptedException {
    byte[] hello = isPeerPort ? readHello(dialler) : new byte[0];
    ByteBuf fields = Unpooled.wrappedBuffer(hello);
    String source = isPeerPort ? Wire.readString(fields.skipBytes(HANDSHAKE_HEADER_BYTES)) : CLIENT;
    boolean isBackground = isPeerPort && readTrafficClass(fields) == TrafficClass.BACKGROUND;
    Direction forward = new Direction(source, name);
    if (!waitUntilDialPasses(dialler, forward)) {
      return;
    }
    waitForLink(forward, hello.length);
    acceptor.connect(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), dialler.getLocalPort()));
    acceptor.getOutputStream().write(hello);
    startTask(
        List.of(dialler, acceptor),
        () -> copyBytes(acceptor, dialler, new Direction(name, source), isBackground));
    copyBytes(dialler, acceptor, forward, isBackground);
  }

  /**
   * Returns false if the dialler closes while {@code direction} is blocked. A real network would
   * not have accepted that connection, so it must not arrive after healing.
   */
  private boolean waitUntilDialPasses(Socket dialler, Direction direction) throws IOException {
    dialler.setSoTimeout(POLL_INTERVAL_MS);
    while (blockedDirections.contains(direction)) {
      try {
        // The dialler sends nothing more before it has a reply.
        if (dialler.getInputStream().read() < 0) {
          return false;
        }
      } catch (SocketTimeoutException expected) {
        // It is still waiting.
      }
    }
    dialler.setSoTimeout(0);
    return true;
  }

  /** The first message of a peer connection, which names the dialling node. */
  private static byte[] readHello(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    long header = input.readLong();
    byte[] body = new byte[(int) (header & 0xffff)];
    input.readFully(body);
    return ByteBuffer.allocate(HANDSHAKE_HEADER_BYTES + body.length)
        .putLong(header)
        .put(body)
        .array();
  }

  /** Skips the host, port, zone, cluster id and process id that follow the name in a hello. */
  private static TrafficClass readTrafficClass(ByteBuf fields) {
    Wire.readString(fields);
    Wire.readVarInt(fields);
    Wire.readString(fields);
    return Wire.readEnum(fields.skipBytes(2 * Long.BYTES), TrafficClass.values());
  }

  private void copyBytes(Socket input, Socket output, Direction direction, boolean isBackground)
      throws IOException, InterruptedException {
    output.setTcpNoDelay(true);
    byte[] buffer = new byte[64 << 10];
    long totalBytes = 0;
    while (true) {
      boolean isLimited =
          outboundLimits.containsKey(direction.source)
              || inboundLimits.containsKey(direction.destination);
      int byteCount =
          input.getInputStream().read(buffer, 0, isLimited ? LIMITED_CHUNK_BYTES : buffer.length);
      // A blocked direction does not deliver the end of the stream either.
      waitForLink(direction, Math.max(0, byteCount));
      if (byteCount < 0) {
        return;
      }
      totalBytes += byteCount;
      if (isBackground
          && totalBytes > backgroundByteLimits.getOrDefault(direction.destination, totalBytes)) {
        closedConnectionCount.incrementAndGet();
        return;
      }
      output.getOutputStream().write(buffer, 0, byteCount);
    }
  }

  private void waitForLink(Direction direction, int byteCount) throws InterruptedException {
    while (blockedDirections.contains(direction)) {
      Thread.sleep(POLL_INTERVAL_MS);
    }
    Bottleneck limit =
        outboundLimits.getOrDefault(direction.source, inboundLimits.get(direction.destination));
    if (limit != null) {
      TimeUnit.NANOSECONDS.sleep(limit.reserveNanos(byteCount));
    }
  }

  private interface SocketTask {
    void run() throws IOException, InterruptedException;
  }

  /** Runs {@code task} on a thread of its own, and closes {@code taskSockets} when it ends. */
  private void startTask(List<Closeable> taskSockets, SocketTask task) {
    sockets.addAll(taskSockets);
    threads.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException expected) {
            // A node closed the connection or is down, or the proxy is closing.
          } finally {
            taskSockets.forEach(this::closeSocket);
          }
        });
  }

  private void closeSocket(Closeable socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    sockets.forEach(this::closeSocket);
    threads.shutdownNow();
  }
}
