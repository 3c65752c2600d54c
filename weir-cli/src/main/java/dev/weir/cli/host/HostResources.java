package dev.weir.cli.host;

import com.sun.management.OperatingSystemMXBean;
import dev.weir.server.config.ConfigurationException;
import java.lang.management.ManagementFactory;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The cores and the memory that the nodes of a host divide. journal/hosts.md has the figures. */
public record HostResources(int coreCount, long memoryMib) {
  private static final int CORES_PER_NODE = 2;

  /** The heap, the JVM, the smallest caches and some page cache. */
  private static final long MIN_NODE_MEMORY_MIB = 2 << 10;

  /** What a loaded node with the smallest caches takes, without any page cache. */
  private static final long REQUIRED_NODE_MEMORY_MIB = 1280;

  /** A node with this much memory, or up to twice as much, has the default caches. */
  private static final double DEFAULT_NODE_MEMORY_MIB = 4 << 10;

  /** Beyond this, the memory is worth more as page cache. */
  private static final double MAX_CACHE_FACTOR = 8;

  /** Honours the CPU affinity and the limits of the control group. */
  public static HostResources detect(@Nullable Integer coreCount) {
    int availableCount = Runtime.getRuntime().availableProcessors();
    if (coreCount != null && (coreCount < 1 || coreCount > availableCount)) {
      throw new ConfigurationException(
          "--cores must be from 1 to the %d available cores, but is %d"
              .formatted(availableCount, coreCount));
    }
    int usedCount = Objects.requireNonNullElse(coreCount, availableCount);
    long totalMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return new HostResources(usedCount, totalMib * usedCount / availableCount);
  }

  /** Returns a multiple of {@code diskCount}, because all nodes receive equal amounts of data. */
  public int chooseNodeCount(int diskCount) {
    long maxCount = Math.min(coreCount / CORES_PER_NODE, memoryMib / MIN_NODE_MEMORY_MIB);
    return (int) Math.max(1, maxCount / diskCount) * diskCount;
  }

  /** Throws {@link ConfigurationException} if {@code nodeCount} nodes would exceed the memory. */
  public void checkMemory(int nodeCount) {
    if (memoryMib < nodeCount * REQUIRED_NODE_MEMORY_MIB) {
      throw new ConfigurationException(
          "each node needs %d MiB of memory, so the %d MiB of this host hold only %d"
              .formatted(
                  REQUIRED_NODE_MEMORY_MIB, memoryMib, memoryMib / REQUIRED_NODE_MEMORY_MIB));
    }
  }

  /** Returns the size of a node's caches as a multiple of the default. */
  double getCacheFactor(int nodeCount) {
    double ratio = memoryMib / DEFAULT_NODE_MEMORY_MIB / nodeCount;
    return ratio < 1 ? Math.max(0.25, ratio) : Math.min(MAX_CACHE_FACTOR, Math.max(1, ratio / 2));
  }
}
