package dev.weir.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Settings;
import dev.weir.server.TestSupport;
import dev.weir.server.config.Tls;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.HashSet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ListenerTest {
  private static final int CONNECTION_COUNT = 100;

  @Test
  void acceptsQueuedConnectionsInOnePass() throws Exception {
    var address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), TestSupport.findFreePorts());
    try (var loop = new NettyEventLoop("test", Settings.DEFAULTS)) {
      var listener =
          new Listener("test", address, loop.getGroup(), Tls.DISABLED, loop.getFailure());
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        new Socket(address.getAddress(), address.getPort()).close();
      }
      var acceptPasses = new LinkedBlockingQueue<Long>();
      listener.startAccepting(channel -> acceptPasses.add(loop.getStatus().passCount()));

      var distinctPasses = new HashSet<Long>();
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        distinctPasses.add(acceptPasses.poll(20, TimeUnit.SECONDS));
      }
      assertThat(distinctPasses).doesNotContainNull().hasSize(1);
    }
  }
}
