package dev.weir.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Settings;
import dev.weir.server.TestSupport;
import dev.weir.server.config.Tls;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StaleInputGuardTest {
  private static final long MAX_PAUSE_MS = 4_000;
  private static final int END_OF_STREAM = -1;

  private static final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      context.writeAndFlush(message);
    }
  }

  @Test
  void discardsInputThatWaitedThroughALongPause() throws Exception {
    var address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), TestSupport.findFreePorts());
    try (var loop = new NettyEventLoop("test", Settings.DEFAULTS)) {
      var guard =
          new StaleInputGuard(
              loop.getGroup(), MAX_PAUSE_MS, it -> it.pipeline().addLast(new EchoHandler()));
      new Listener("test", address, loop.getGroup(), Tls.DISABLED, loop.getFailure())
          .startAccepting(guard::acceptChannel);
      try (Socket accepted = connectAndSend(address)) {
        assertThat(readByte(accepted)).isEqualTo(1);
        var pauseStart = new CompletableFuture<Void>();
        var pauseEnd = new CompletableFuture<Void>();
        loop.execute(
            () -> {
              pauseStart.complete(null);
              pauseEnd.join();
            });
        pauseStart.join();

        accepted.getOutputStream().write(1);
        try (Socket queued = connectAndSend(address)) {
          Thread.sleep(MAX_PAUSE_MS + 100);
          try (Socket recent = connectAndSend(address)) {
            pauseEnd.complete(null);

            assertThat(readByte(accepted)).isEqualTo(END_OF_STREAM);
            assertThat(readByte(queued)).isEqualTo(END_OF_STREAM);
            assertThat(readByte(recent)).isEqualTo(1);
          }
        }
      }
    }
  }

  private static Socket connectAndSend(InetSocketAddress address) throws IOException {
    var socket = new Socket(address.getAddress(), address.getPort());
    socket.getOutputStream().write(1);
    return socket;
  }

  private static int readByte(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read();
    } catch (SocketException reset) {
      return END_OF_STREAM;
    }
  }
}
