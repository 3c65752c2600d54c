package dev.weir.core.version;

import dev.weir.core.codec.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One request of a {@link KeyTransfer}. Its answer is the key's current state, of which only the
 * values that {@link #selectValues} returns are loaded.
 *
 * @param known the metadata of what the receiver has
 * @param target empty, or the version at whose dot the selection starts
 */
public record PartRequest(Key key, KeyState known, KeyState target) {

  public static final Codec<PartRequest> CODEC =
      Codec.of(
          (request, output) -> {
            Key.CODEC.encode(request.key, output);
            KeyStateCodec.METADATA.encode(request.known, output);
            KeyStateCodec.METADATA.encode(request.target, output);
          },
          input ->
              new PartRequest(
                  Key.CODEC.decode(input),
                  KeyStateCodec.METADATA.decode(input),
                  KeyStateCodec.METADATA.decode(input)));

  /** Returns {@code source} with only the versions to load. One alone may exceed the limit. */
  public KeyState selectValues(KeyState source, long maxValueBytes) {
    List<Version> versions = new ArrayList<>(source.versions());
    if (!target.versions().isEmpty()) {
      Dot first = target.versions().get(0).dot();
      versions.sort(Comparator.comparing(version -> version.dot().compareTo(first) < 0));
    }
    Set<Dot> selected = new HashSet<>();
    long valueBytes = 0;
    for (Version version : versions) {
      if (StateParts.isMissing(source, version, known)) {
        valueBytes += version.valueLength();
        if (valueBytes > maxValueBytes && !selected.isEmpty()) {
          break;
        }
        selected.add(version.dot());
      }
    }
    return source.retainVersions(version -> selected.contains(version.dot()));
  }
}
