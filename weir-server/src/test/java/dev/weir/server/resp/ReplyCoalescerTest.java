package dev.weir.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Settings;
import dev.weir.server.loop.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReplyCoalescerTest {
  @AutoClose private final NettyEventLoop loop = new NettyEventLoop("test", Settings.DEFAULTS);
  private final ReplyCoalescer coalescer = new ReplyCoalescer(loop);

  @Test
  void delaysRepliesOnlyUntilThePendingFrameIsAnswered() {
    List<String> replies = new ArrayList<>();

    CompletableFuture.runAsync(
            () -> {
              coalescer.sendReply(() -> replies.add("before"));
              coalescer.startFrame();
              coalescer.sendReply(() -> replies.add("during"));
              replies.add("frame");
              coalescer.finishFrame();
              coalescer.sendReply(() -> replies.add("after"));
            },
            loop)
        .join();

    assertThat(replies).containsExactly("before", "frame", "during", "after");
  }

  @Test
  void sendsRepliesBesideAStalledCommit() {
    loop.execute(coalescer::startFrame);

    for (int index = 0; index < 2; index++) {
      var reply = new CompletableFuture<String>();
      loop.execute(() -> coalescer.sendReply(() -> reply.complete("read")));
      assertThat(reply.join()).isEqualTo("read");
    }
  }
}
