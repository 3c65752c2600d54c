package dev.weir.server.loop;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.weir.core.runtime.ProcessShare;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a node's file descriptors. The sockets that others can open get less than half of them in
 * total, and the rest stays for the store's files and the peer connections.
 */
public record DescriptorLimits(long maxDescriptorCount) {
  private static final Logger LOG = LoggerFactory.getLogger(DescriptorLimits.class);

  public static DescriptorLimits ofProcess() {
    return new DescriptorLimits(
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount()
            / ProcessShare.NODE_COUNT);
  }

  public int getClientConnectionCount(Settings settings, Setting<Integer> setting) {
    return limitSetting(settings, setting, maxDescriptorCount / 3);
  }

  public int getHttpConnectionCount(Settings settings, Setting<Integer> setting) {
    return limitSetting(settings, setting, maxDescriptorCount / 32);
  }

  /** Returns the size of each of the four {@link EvictingChannelSet}s. */
  public int getReserveCount() {
    return (int) Math.min(1024, maxDescriptorCount / 32);
  }

  private int limitSetting(Settings settings, Setting<Integer> setting, long maxCount) {
    int configuredCount = settings.get(setting);
    if (configuredCount > maxCount) {
      LOG.warn(
          "{}={} is lowered to {}, because the node may open only {} files; raise ulimit -n",
          setting.name(),
          configuredCount,
          maxCount,
          maxDescriptorCount);
    }
    return (int) Math.min(configuredCount, maxCount);
  }
}
