package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ValueBudget;
import dev.weir.protocol.Limits;
import dev.weir.server.loop.DirectMemoryLimits;
import dev.weir.server.resp.DeadlinePolicy.Receipt;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Encoding a large reply must not block the event loop. */
class LargeReplyTest extends ConnectionTestBase {
  private static final String VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);

  private final ValueBudget heap = new ValueBudget(1 << 30);
  private final ReplyBudget budget =
      new ReplyBudget(128 << 20, 100, new DirectMemoryLimits(1 << 30), heap);
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ReplyQueue replies =
      new ReplyQueue(
          new ConnectionResources(loop, scheduler, requestBudget, budget, null, null, null, null),
          channel,
          () -> {},
          this::requestTurn);

  private void requestTurn() {
    passes.add(replies::startTurn);
  }

  private void finishRead(ReplyWriter reply, long replyBytes) {
    runOnLoop(
        () -> {
          Call call = replies.startCall(Receipt.createFixed(0), 0);
          assertThat(replies.tryReserve(call, replyBytes)).isTrue();
          replies.finishCall(call, reply);
        });
  }

  private void finishLargeRead(int valueCount) {
    ReplyWriter value = ReplyWriter.ofBytes(VALUE.getBytes(ISO_8859_1));
    finishRead(
        ReplyWriter.ofArray(Collections.nCopies(valueCount, value)),
        (long) valueCount * VALUE.length());
  }

  @Test
  void bufferGrowsOnceForAReplyOfOneTurn() {
    byte[] value = new byte[100_000];
    List<Integer> capacities = new ArrayList<>();
    ReplyWriter element = (output, version) -> capacities.add(output.writeBytes(value).capacity());

    finishRead(ReplyWriter.ofArray(Collections.nCopies(20, element)), 20L * value.length);

    assertThat(capacities).hasSize(20).containsOnly(capacities.get(0));
  }

  @Test
  void noticeAndLaterReplyFollowTheLastPart() {
    replies.enableUnorderedMode();
    finishLargeRead(3);
    runOnLoop(() -> replies.sendNotice(ReplyWriter.ofStatus("NOTICE")));
    finishLargeRead(1);
    runOnLoop(passes.remove());
    String firstTurn = readReplies(channel);
    runAllPasses();

    String element = "$" + VALUE.length() + "\r\nv\r\n";
    assertThat(firstTurn.replace(VALUE, "v")).isEqualTo("*2\r\n:0\r\n*3\r\n" + element);
    assertThat(readReplies(channel).replace(VALUE, "v"))
        .isEqualTo(element + element + "+NOTICE\r\n*2\r\n:1\r\n*1\r\n" + element);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void clientThatDoesNotReadHoldsNoHeapForAStartedReply() {
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ((ByteBuf) message).release();
              }
            });

    finishLargeRead(40);
    runAllPasses();

    assertThat(replies.isOutputFull()).isTrue();
    assertThat(heap.getUsedBytes()).isZero();
  }

  @Test
  void closeBetweenPartsReleasesTheBudget() {
    finishLargeRead(5);
    runOnLoop(channel::close);
    runAllPasses();

    assertThat(replies.getCallCount()).isZero();
    assertThat(budget.getUsedBytes()).isZero();
    assertThat(heap.getUsedBytes()).isZero();
  }
}
