package dev.weir.server.peer;

import dev.weir.server.TestSupport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards TCP between loopback ports, and can silence its connections without closing them. */
final class BlackHoleProxy implements AutoCloseable {
  private final ServerSocket listener;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile List<Socket> silencedSockets = List.of();

  BlackHoleProxy(int port, int targetPort) throws IOException {
    listener = TestSupport.bindLoopback(port);
    threads.submit(
        () -> {
          while (true) {
            Socket client = listener.accept();
            var target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
            sockets.addAll(List.of(client, target));
            threads.submit(() -> copyBytes(client, target));
            threads.submit(() -> copyBytes(target, client));
          }
        });
  }

  private Void copyBytes(Socket source, Socket target) throws IOException {
    byte[] buffer = new byte[65_536];
    int count;
    while ((count = source.getInputStream().read(buffer)) > 0
        && !silencedSockets.contains(source)) {
      target.getOutputStream().write(buffer, 0, count);
    }
    return null;
  }

  /** Later connections work, as after a partition has healed. */
  void silenceConnections() {
    silencedSockets = List.copyOf(sockets);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    threads.shutdown();
  }
}
