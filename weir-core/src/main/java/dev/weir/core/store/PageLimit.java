package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ends a page with the key that reaches any of three limits or the {@link MetadataLimit}, so a page
 * has room for at least one.
 *
 * @param keyCount counts deleted and expired keys too
 * @param liveKeyCount counts the keys that have a live value at {@code time}
 * @param byteCount counts keys, live values and an estimate of the metadata
 * @param loadsValues if false, the page ends at the same key but has no values. {@link #CODEC}
 *     omits it.
 */
public record PageLimit(
    int keyCount, int liveKeyCount, int byteCount, ReadTime time, boolean loadsValues) {

  public static final Codec<PageLimit> CODEC = Codec.of(PageLimit::encode, PageLimit::decode);

  private static final int METADATA_BYTES_PER_ACTOR = 64;
  private static final int MAX_METADATA_PAGE_BYTES = 2 << 20;

  /** The size of a page that is being filled. */
  public static final class Counter {
    private final PageLimit limit;
    private final MetadataLimit metadata = new MetadataLimit();
    private int keyCount;
    private int liveKeyCount;
    private long byteCount;

    public Counter(PageLimit limit) {
      this.limit = limit;
    }

    public void addKey(Key key, KeyState state) {
      keyCount++;
      metadata.addState(state);
      liveKeyCount += limit.time.hasLiveVersion(state) ? 1 : 0;
      byteCount +=
          key.getBytes().length
              + limit.countLiveBytes(state)
              + (long) METADATA_BYTES_PER_ACTOR * state.vector().getActorCount()
              + (state.getCostBytes() - state.getValueBytes());
    }

    public boolean isFull() {
      return keyCount > 0
          && (keyCount >= limit.keyCount
              || liveKeyCount >= limit.liveKeyCount
              || byteCount >= limit.byteCount
              || metadata.isReached());
    }
  }

  public PageLimit(int keyCount, int liveKeyCount, int byteCount, ReadTime time) {
    this(keyCount, liveKeyCount, byteCount, time, /* loadsValues= */ true);
  }

  private void encode(ByteBuf output) {
    ReadTime.CODEC.encode(
        time, output.writeInt(keyCount).writeInt(liveKeyCount).writeInt(byteCount));
  }

  private static PageLimit decode(ByteBuf input) {
    return new PageLimit(
        input.readInt(), input.readInt(), input.readInt(), ReadTime.CODEC.decode(input));
  }

  public PageLimit withoutValues() {
    return new PageLimit(keyCount, liveKeyCount, byteCount, time, /* loadsValues= */ false);
  }

  /** Returns the limit of a page without values, which only large metadata ends early. */
  public static PageLimit ofKeyCount(int keyCount) {
    return new PageLimit(
        keyCount, Integer.MAX_VALUE, MAX_METADATA_PAGE_BYTES, ReadTime.ofWallTime(Long.MAX_VALUE));
  }

  /**
   * Returns the first page of {@code states}, without the empty ones.
   *
   * @param states in scan order, and complete through {@code lastKey}
   */
  public KeyPage cutPage(Map<Key, KeyState> states, @Nullable Key lastKey) {
    var counter = new Counter(this);
    var entries = new ArrayList<KeyEntry>();
    for (Map.Entry<Key, KeyState> entry : states.entrySet()) {
      if (counter.isFull()) {
        return new KeyPage(entries, entries.get(entries.size() - 1).key());
      }
      if (!entry.getValue().isEmpty()) {
        entries.add(new KeyEntry(entry.getKey(), entry.getValue()));
        counter.addKey(entry.getKey(), entry.getValue());
      }
    }
    return new KeyPage(entries, lastKey);
  }

  /** Returns whether the live values of {@code state} alone exceed {@code byteCount}. */
  public boolean isOversized(KeyState state) {
    return countLiveBytes(state) > byteCount;
  }

  /** Returns {@code state} without the values that a read at {@code time} does not show. */
  public KeyState dropExpiredValues(KeyState state) {
    return state.mapVersions(
        version ->
            version.kind() == Version.Kind.VALUE && !time.isLive(version)
                ? version.toExpired()
                : version);
  }

  private long countLiveBytes(KeyState state) {
    long liveBytes = 0;
    for (Version version : state.versions()) {
      liveBytes += time.isLive(version) ? version.valueLength() : 0;
    }
    return liveBytes;
  }
}
