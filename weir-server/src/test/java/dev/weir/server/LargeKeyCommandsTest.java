package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ValueBudget;
import dev.weir.protocol.Limits;
import dev.weir.server.resp.SimulatedClientPort;
import dev.weir.sim.SimulatedCluster;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each command that returns a large key encodes it in parts. */
class LargeKeyCommandsTest {
  private static final String VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);

  @ParameterizedTest
  @ValueSource(strings = {"KV.GET {k}", "KV.MGET {k} {k}", "KV.LOCAL {k}", "KV.RANGE k"})
  void noBufferExceedsOnePart(String command) throws IOException {
    var bufferSizes = new IntSummaryStatistics();
    var recorder =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            bufferSizes.accept(((ByteBuf) message).readableBytes());
            context.write(message, promise);
          }
        };
    try (var port = new SimulatedClientPort(SimulatedCluster.builder().nodeCount(3).build());
        var client = new RespTestClient(port.openSocket(recorder))) {
      for (int index = 0; index < 5; index++) {
        assertThat(client.call("KV.PUT", "{k}", VALUE)).isEqualTo("+OK");
      }
      client.callForList(command.split(" "));
    }

    assertThat(bufferSizes.getSum()).isGreaterThan(2 * ValueBudget.MAX_PART_BYTES);
    assertThat((long) bufferSizes.getMax()).isLessThan(ValueBudget.MAX_PART_BYTES);
  }
}
