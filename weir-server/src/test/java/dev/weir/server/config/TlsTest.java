package dev.weir.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weir.server.TestCertificate;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  @Test
  void failureOfAPlaintextRequestHasNoneOfItsBytes(@TempDir Path directory) throws Exception {
    var node = TestCertificate.generateFiles(directory, "node");
    TlsContexts contexts =
        TlsContexts.loadFiles(
            node.certificateFile(), node.keyFile(), node.certificateFile(), "127.0.0.1");
    var channel = new EmbeddedChannel();
    try (var scheduler = new HandshakeScheduler("handshakes", System::nanoTime)) {
      new Tls(() -> contexts, scheduler).addServerHandler(channel);

      Throwable failure =
          catchThrowable(
              () -> channel.writeInbound(Unpooled.copiedBuffer("AUTH hunter2\r\n", UTF_8)));

      var stackTrace = new StringWriter();
      failure.printStackTrace(new PrintWriter(stackTrace));
      assertThat(stackTrace.toString())
          .contains("not an SSL/TLS record")
          .doesNotContain("hunter2", ByteBufUtil.hexDump("hunter2".getBytes(UTF_8)));
    }
  }
}
