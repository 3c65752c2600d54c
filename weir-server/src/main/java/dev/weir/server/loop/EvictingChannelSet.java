package dev.weir.server.loop;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A bounded set of open channels that closes its oldest member to admit a new one, so that idle
 * sockets cannot lock out a new connection. Thread ownership: the channels' thread.
 */
public final class EvictingChannelSet {
  private final int maxCount;
  private final Set<Channel> channels = new LinkedHashSet<>();

  public EvictingChannelSet(int maxCount) {
    this.maxCount = maxCount;
  }

  public void addChannel(Channel channel) {
    if (channels.add(channel)) {
      channel.closeFuture().addListener(closed -> channels.remove(channel));
    }
    if (channels.size() > maxCount) {
      Channel oldest = channels.iterator().next();
      channels.remove(oldest);
      oldest.close();
    }
  }

  public void removeChannel(Channel channel) {
    channels.remove(channel);
  }
}
