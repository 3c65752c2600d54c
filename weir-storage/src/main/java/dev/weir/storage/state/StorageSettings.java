package dev.weir.storage.state;

import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.storage.LogStore;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The settings of {@link LogStore}, which docs/configuration.md describes. */
public final class StorageSettings {
  public static final Setting<Integer> SEGMENT_KIB =
      Setting.ofInt("storage.segment_kib", 64 << 10, 64, 256 << 10);
  public static final Setting<Long> CHECKPOINT_KIB =
      Setting.ofLong("storage.checkpoint_kib", 512 << 10, 64, 16 << 20);
  public static final Setting<Long> CHECKPOINT_INTERVAL_MS =
      Setting.ofLong("storage.checkpoint_interval_ms", 30_000, 10, 3_600_000);
  public static final Setting<Long> COMMIT_INTERVAL_US =
      Setting.ofLong("storage.commit_interval_us", 2_000, 0, 100_000);
  public static final Setting<Long> STATE_CACHE_MIB =
      Setting.ofLong("storage.state_cache_mib", 320, 2, 8 << 10);
  public static final Setting<Long> VALUE_CACHE_MIB =
      Setting.ofLong("storage.value_cache_mib", 256, 0, 1 << 20);
  static final Setting<Long> BLOCK_CACHE_MIB =
      Setting.ofLong("storage.block_cache_mib", 64, 1, 1 << 20);
  static final Setting<Long> KEY_FILTER_MIB =
      Setting.ofLong("storage.key_filter_mib", 192, 1, 1 << 20);
  static final Setting<Long> RESERVED_DISK_MIB =
      Setting.ofLong("storage.reserved_disk_mib", 1024, 0, 1L << 30);
  static final Setting<Long> READ_ERROR_TIMEOUT_MS =
      Setting.ofLong("storage.read_error_timeout_ms", 120_000, 0, 86_400_000);

  public static final List<Setting<?>> SETTINGS =
      List.of(
          SEGMENT_KIB,
          CHECKPOINT_KIB,
          CHECKPOINT_INTERVAL_MS,
          COMMIT_INTERVAL_US,
          STATE_CACHE_MIB,
          VALUE_CACHE_MIB,
          BLOCK_CACHE_MIB,
          KEY_FILTER_MIB,
          RESERVED_DISK_MIB,
          READ_ERROR_TIMEOUT_MS);

  /** Overrides that keep a node's caches near 20 MiB, for a hundred nodes on one machine. */
  public static final Map<String, String> SMALL_FOOTPRINT =
      Map.of(
          SEGMENT_KIB.name(),
          "8192",
          CHECKPOINT_KIB.name(),
          "16384",
          STATE_CACHE_MIB.name(),
          "12",
          VALUE_CACHE_MIB.name(),
          "4",
          BLOCK_CACHE_MIB.name(),
          "4",
          KEY_FILTER_MIB.name(),
          "2");

  /**
   * Garbage of this many checkpoints is free to keep, so overwritten segments empty by themselves.
   */
  private static final int ALLOWED_CHECKPOINT_COUNT = 3;

  private StorageSettings() {}

  /** Returns the garbage that the log and the runs may each hold before it is collected. */
  public static long getAllowedGarbageBytes(Settings settings) {
    return ALLOWED_CHECKPOINT_COUNT * (settings.get(CHECKPOINT_KIB) << 10);
  }

  /** Returns overrides that multiply the default size of each cache by {@code factor}. */
  public static Map<String, String> scaleCaches(double factor) {
    return Stream.of(STATE_CACHE_MIB, VALUE_CACHE_MIB, BLOCK_CACHE_MIB, KEY_FILTER_MIB)
        .collect(
            Collectors.toMap(
                Setting::name,
                cache -> Long.toString(Math.round(Settings.DEFAULTS.get(cache) * factor))));
  }

  /** Returns the limit of the caches that count towards the JVM's direct memory. */
  public static long getDirectCacheBytes(Settings settings) {
    long mebibytes =
        settings.get(STATE_CACHE_MIB)
            + settings.get(VALUE_CACHE_MIB)
            + settings.get(KEY_FILTER_MIB);
    return mebibytes << 20;
  }
}
