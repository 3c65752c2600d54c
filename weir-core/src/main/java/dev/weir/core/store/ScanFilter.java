package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import java.util.List;

/**
 * The keys that a client's scan selects. Both slots are inclusive.
 *
 * @param isPersistentOnly selects only the keys that have a value without a TTL
 */
public record ScanFilter(int firstSlot, int lastSlot, Glob glob, boolean isPersistentOnly) {
  /** Scan cursors hold a hash of this encoding. */
  public static final Codec<ScanFilter> CODEC =
      Codec.of(
          (filter, output) -> {
            output.writeShort(filter.firstSlot).writeShort(filter.lastSlot);
            Wire.writeBytes(output, filter.glob.getPattern());
            output.writeBoolean(filter.isPersistentOnly);
          },
          input ->
              new ScanFilter(
                  input.readUnsignedShort(),
                  input.readUnsignedShort(),
                  new Glob(Wire.readBytes(input)),
                  input.readBoolean()));

  public boolean selectsKey(Key key, List<Version> versions) {
    int slot = key.getSlot();
    return slot >= firstSlot
        && slot <= lastSlot
        && (!isPersistentOnly || versions.stream().anyMatch(ScanFilter::isPersistentValue))
        && glob.matches(key.getBytes());
  }

  public static boolean isPersistentValue(Version version) {
    return version.kind() == Version.Kind.VALUE && version.expiresAtMs() == Version.NEVER_EXPIRES;
  }
}
