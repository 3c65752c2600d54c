package dev.weir.server.loop;

import dev.weir.core.runtime.ProcessShare;
import dev.weir.core.runtime.Settings;
import dev.weir.server.config.ConfigurationException;
import dev.weir.storage.state.StorageSettings;
import io.netty.util.internal.PlatformDependent;

/**
 * Divides the direct memory that the store's caches leave among the socket buffers. The limits add
 * up to less than half of it, because a buffer's capacity can be twice its content, and the store
 * and HTTP need buffers too.
 */
public record DirectMemoryLimits(long availableBytes) {
  private static final long MIN_AVAILABLE_BYTES = 64 << 20;

  /** Throws {@link ConfigurationException} if the caches leave too little. */
  public static DirectMemoryLimits of(Settings settings) {
    long cacheBytes = StorageSettings.getDirectCacheBytes(settings);
    long maxBytes = PlatformDependent.maxDirectMemory() / ProcessShare.NODE_COUNT;
    if (maxBytes - cacheBytes < MIN_AVAILABLE_BYTES) {
      throw new ConfigurationException(
          ("the storage caches take %d MiB, but the JVM has %d MiB of direct memory for each node;"
                  + " set -XX:MaxDirectMemorySize in WEIR_JAVA_OPTS to 1280 MiB more than the caches")
              .formatted(cacheBytes >> 20, maxBytes >> 20));
    }
    return new DirectMemoryLimits(maxBytes - cacheBytes);
  }

  public long getSharedReplyBytes() {
    return availableBytes / 6;
  }

  /** Returns the sum of the small amounts that each client connection may always hold. */
  public long getGuaranteedReplyBytes() {
    return availableBytes / 16;
  }

  public long getInputBytes() {
    return availableBytes / 20;
  }

  public long getPeerOutputBytes() {
    return availableBytes / 10;
  }
}
