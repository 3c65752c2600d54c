package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The keys that a client's scan selects. Both slots are inclusive.
 *
 * @param isPersistentOnly selects only the keys that have a value without a TTL
 * @param readableKeys those that the client's user may read
 */
public record ScanFilter(
    int firstSlot, int lastSlot, Glob glob, boolean isPersistentOnly, KeyPatterns readableKeys) {

  public static final Codec<ScanFilter> CODEC =
      Codec.of(
          (filter, output) -> {
            filter.writeOptions(output);
            KeyPatterns.CODEC.encode(filter.readableKeys, output);
          },
          input ->
              new ScanFilter(
                  input.readUnsignedShort(),
                  input.readUnsignedShort(),
                  new Glob(Wire.readBytes(input)),
                  input.readBoolean(),
                  KeyPatterns.CODEC.decode(input)));

  public ScanFilter(int firstSlot, int lastSlot, Glob glob, boolean isPersistentOnly) {
    this(firstSlot, lastSlot, glob, isPersistentOnly, KeyPatterns.ALL);
  }

  /** Writes what the client chose. Cursors hold a hash of these bytes. */
  public void writeOptions(ByteBuf output) {
    output.writeShort(firstSlot).writeShort(lastSlot);
    Wire.writeBytes(output, glob.getPattern());
    output.writeBoolean(isPersistentOnly);
  }

  public boolean selectsKey(Key key, List<Version> versions) {
    return (!isPersistentOnly || versions.stream().anyMatch(ScanFilter::isPersistentValue))
        && matchesKey(key);
  }

  /** Ignores {@link #isPersistentOnly}, because a key that loses such a value has changed too. */
  public boolean matchesKey(Key key) {
    int slot = key.getSlot();
    return slot >= firstSlot
        && slot <= lastSlot
        && glob.matches(key.getBytes())
        && readableKeys.matches(key.getBytes());
  }

  public static boolean isPersistentValue(Version version) {
    return version.kind() == Version.Kind.VALUE && version.expiresAtMs() == Version.NEVER_EXPIRES;
  }
}
