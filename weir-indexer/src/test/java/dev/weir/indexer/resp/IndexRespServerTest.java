package dev.weir.indexer.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.indexer.feed.FeedFollower;
import dev.weir.indexer.feed.IndexDefinition;
import dev.weir.indexer.feed.LiveIndex;
import dev.weir.indexer.index.SpatialIndex;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.config.Credentials;
import dev.weir.server.config.Secret;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class IndexRespServerTest {
  @Test
  void closesAnIdleConnectionSoonAfterItsPasswordIsRevoked() {
    var password = new AtomicReference<>(new Secret("old"));
    var authenticator =
        new Authenticator(
            () -> new Credentials(password.get(), new Secret(), new Secret(), new Secret()));
    var definition = new IndexDefinition("vehicles", "*", List.of("lon", "lat"), List.of(), false);
    var live =
        new LiveIndex(
            definition, new SpatialIndex(), () -> new FeedFollower.Status(true, 0, null, 0, 0));
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    new IndexRespServer(live, authenticator, Runnable::run).acceptChannel(channel);
    channel.pipeline().fireChannelActive();
    channel.writeInbound(Unpooled.copiedBuffer("*2\r\n$4\r\nAUTH\r\n$3\r\nold\r\n", US_ASCII));
    channel.advanceTimeBy(11, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(channel.isOpen()).isTrue();

    password.set(new Secret("new"));
    channel.advanceTimeBy(2, TimeUnit.SECONDS);
    channel.runPendingTasks();

    assertThat(channel.isOpen()).isFalse();
    channel.finishAndReleaseAll();
  }
}
