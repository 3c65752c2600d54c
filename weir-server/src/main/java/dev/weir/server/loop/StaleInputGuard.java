package dev.weir.server.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the connections of one port whose input may have waited for {@code maxPauseMs}, because
 * the process was paused. A request carries no time, so a write that its client has completed on
 * another node would run as a new one, after its key has forgotten what replaced it.
 *
 * <p>Thread ownership: the port's single event loop.
 */
@ChannelHandler.Sharable
public final class StaleInputGuard extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(StaleInputGuard.class);
  private static final long TICK_MS = 500;

  private final long maxPauseMs;
  private final Consumer<Channel> acceptor;
  private final Set<Channel> channels = new HashSet<>();
  private int pauseCount;
  private long lastRunNanos = System.nanoTime();
  private long lastRunWallMs = System.currentTimeMillis();
  private long suspendedMs = BootClock.readSuspendedMillis();

  /** {@code acceptor} gets every channel that {@link #acceptChannel} does not close. */
  public StaleInputGuard(EventLoopGroup group, long maxPauseMs, Consumer<Channel> acceptor) {
    this.maxPauseMs = maxPauseMs;
    this.acceptor = acceptor;
    group.scheduleWithFixedDelay(this::closeAfterPause, TICK_MS, TICK_MS, MILLISECONDS);
  }

  /** The kernel also completes connections, and buffers their input, during a pause. */
  public void acceptChannel(Channel channel) {
    closeAfterPause();
    // Linux starts this timer when it completes the connection, and nothing has been sent since.
    if (channel instanceof EpollSocketChannel socket
        && socket.tcpInfo().lastDataSent() >= maxPauseMs) {
      channel.close();
      return;
    }
    channel.pipeline().addLast(this);
    acceptor.accept(channel);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channel channel = context.channel();
    channels.add(channel);
    channel.closeFuture().addListener(closed -> channels.remove(channel));
  }

  /** Returns {@code maxPauseMs} of the channel's guard, or 0 if it has none. */
  public static long getMaxPauseMs(Channel channel) {
    StaleInputGuard guard = channel.pipeline().get(StaleInputGuard.class);
    return guard == null ? 0 : guard.maxPauseMs;
  }

  /**
   * Returns whether input that {@code channel} has buffered may still run. Call it after reading
   * the time at which that input's deadline starts, so that a later pause expires the input.
   */
  public static boolean isInputCurrent(Channel channel) {
    StaleInputGuard guard = channel.pipeline().get(StaleInputGuard.class);
    if (guard == null) {
      return channel.isOpen();
    }
    guard.closeAfterPause();
    return guard.channels.contains(channel);
  }

  /**
   * Returns a check of whether the process has been paused for {@code maxPauseMs} since this call.
   * It outlasts {@code channel}, whose parsed requests still run after their client has closed it.
   */
  public static BooleanSupplier createPauseCheck(Channel channel) {
    StaleInputGuard guard = channel.pipeline().get(StaleInputGuard.class);
    if (guard == null) {
      return () -> false;
    }
    int initialCount = guard.pauseCount;
    return () -> {
      guard.closeAfterPause();
      return guard.pauseCount != initialCount;
    };
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    closeAfterPause();
    if (channels.contains(context.channel())) {
      context.fireChannelRead(message);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  /** A pause can also start between the check of a read and its time of receipt. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    closeAfterPause();
    context.fireChannelReadComplete();
  }

  private void closeAfterPause() {
    long nowNanos = System.nanoTime();
    long wallMs = System.currentTimeMillis();
    long pauseMs = NANOSECONDS.toMillis(nowNanos - lastRunNanos);
    // The monotonic clock stops while the host is suspended. A step of the wall clock is no pause.
    if (wallMs - lastRunWallMs - pauseMs > TICK_MS) {
      long previousSuspendedMs = suspendedMs;
      suspendedMs = BootClock.readSuspendedMillis();
      pauseMs += suspendedMs - previousSuspendedMs;
    }
    lastRunNanos = nowNanos;
    lastRunWallMs = wallMs;
    if (pauseMs < maxPauseMs) {
      return;
    }
    pauseCount++;
    if (!channels.isEmpty()) {
      LOG.warn("closing {} client connections after a pause of {} ms", channels.size(), pauseMs);
      List<Channel> staleChannels = List.copyOf(channels);
      channels.clear(); // With TLS, a channel stays open until its close_notify is flushed.
      staleChannels.forEach(Channel::close);
    }
  }
}
