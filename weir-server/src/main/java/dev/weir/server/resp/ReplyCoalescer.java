package dev.weir.server.resp;

import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays one connection's replies to direct reads and clock polls until the reply to a frame that
 * is being committed, so that they share its packet (journal/flush-window.md).
 *
 * <p>Thread ownership: the event loop only.
 */
final class ReplyCoalescer {
  /** A commit that takes longer does not delay the other replies further. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventLoop loop;
  private final List<Runnable> delayedReplies = new ArrayList<>();
  private int pendingFrameCount;
  private @Nullable Cancellable timer;

  ReplyCoalescer(EventLoop loop) {
    this.loop = loop;
  }

  void startFrame() {
    pendingFrameCount++;
  }

  /** Call after the frame's reply. */
  void finishFrame() {
    pendingFrameCount--;
    sendDelayedReplies();
  }

  void sendReply(Runnable sender) {
    if (pendingFrameCount == 0) {
      sender.run();
      return;
    }
    delayedReplies.add(sender);
    if (timer == null) {
      timer = loop.schedule(MAX_DELAY_NANOS, this::sendDelayedReplies);
    }
  }

  private void sendDelayedReplies() {
    if (timer != null) {
      timer.cancel();
      timer = null;
      List<Runnable> senders = List.copyOf(delayedReplies);
      delayedReplies.clear();
      senders.forEach(Runnable::run);
    }
  }
}
