package dev.weir.storage.run;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.protocol.Slots;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An inclusive range of <em>patterns</em>, which are keys without the content of their hash tag.
 * The keys of any one tag have the order of their patterns. If keys end in a time, a run's zones
 * therefore exclude it from reads of other times, for all tags at once.
 *
 * @param lowest a pattern, as ISO 8859-1 text, whose order is that of unsigned bytes
 */
public record KeyZone(String lowest, String highest) {
  public static final Codec<KeyZone> CODEC =
      Codec.of(
          (zone, output) -> {
            Wire.writeString(output, zone.lowest);
            Wire.writeString(output, zone.highest);
          },
          input -> new KeyZone(Wire.readString(input), Wire.readString(input)));

  /** {@code key} has a hash tag. */
  static String toPattern(Key key) {
    byte[] bytes = key.getBytes();
    int tagStart = Slots.findTagStart(bytes);
    int suffixBytes = bytes.length - Slots.findTagEnd(bytes);
    byte[] pattern = Arrays.copyOf(bytes, tagStart + suffixBytes);
    System.arraycopy(bytes, bytes.length - suffixBytes, pattern, tagStart, suffixBytes);
    return new String(pattern, StandardCharsets.ISO_8859_1);
  }

  private static Key toKey(String pattern, byte[] tag) {
    byte[] bytes = pattern.getBytes(StandardCharsets.ISO_8859_1);
    int tagStart = Slots.findTagStart(bytes);
    return new Key(
        ByteBuffer.allocate(bytes.length + tag.length)
            .put(bytes, 0, tagStart)
            .put(tag)
            .put(bytes, tagStart, bytes.length - tagStart)
            .array());
  }

  boolean containsPattern(String pattern) {
    return pattern.compareTo(highest) <= 0 && pattern.compareTo(lowest) >= 0;
  }

  /** Returns the part of {@code range}, whose keys all have {@code tag}, within this zone. */
  KeyRange intersectRange(KeyRange range, byte[] tag) {
    return range
        .raiseLower(KeyBound.below(toKey(lowest, tag)))
        .reduceUpper(KeyBound.above(toKey(highest, tag)));
  }

  /** Returns whether {@code key}, which has a hash tag, is in one of {@code zones}. */
  public static boolean containsKey(List<KeyZone> zones, Key key) {
    String pattern = toPattern(key);
    for (int i = 0; i < zones.size(); i++) {
      if (zones.get(i).containsPattern(pattern)) {
        return true;
      }
    }
    return false;
  }

  /** {@code key} has a hash tag. */
  public static KeyZone ofKey(Key key) {
    String pattern = toPattern(key);
    return new KeyZone(pattern, pattern);
  }

  /**
   * Returns at most {@code maxCount} zones that cover {@code zones} and this one. There is one for
   * each <em>series</em>, which is a pattern up to the first digit after the tag. The last zone
   * takes all further series.
   *
   * @return {@code zones} if one of them covers this zone
   */
  public List<KeyZone> addTo(List<KeyZone> zones, int maxCount) {
    for (int i = 0; i < zones.size(); i++) {
      if (zones.get(i).containsPattern(highest) && zones.get(i).containsPattern(lowest)) {
        return zones;
      }
    }
    var extended = new ArrayList<>(zones);
    String series = getSeries(lowest);
    for (int i = 0; i < zones.size(); i++) {
      KeyZone zone = zones.get(i);
      if (i == maxCount - 1 || getSeries(zone.lowest).equals(series)) {
        extended.set(
            i,
            new KeyZone(
                lowest.compareTo(zone.lowest) < 0 ? lowest : zone.lowest,
                highest.compareTo(zone.highest) > 0 ? highest : zone.highest));
        return List.copyOf(extended);
      }
    }
    extended.add(this);
    return List.copyOf(extended);
  }

  private static String getSeries(String pattern) {
    int end = pattern.indexOf('{');
    while (end < pattern.length() && !Character.isDigit(pattern.charAt(end))) {
      end++;
    }
    return pattern.substring(0, end);
  }
}
