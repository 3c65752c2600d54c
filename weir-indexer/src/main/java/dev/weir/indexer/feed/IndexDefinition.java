package dev.weir.indexer.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.ChangeQuery;
import dev.weir.core.store.Glob;
import dev.weir.server.data.FieldSelection;
import dev.weir.server.data.RequestException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What an index contains.
 *
 * @param geoPaths the fields with the longitude and the latitude, or one with an array of both
 * @param fieldPaths the further fields that queries return and filter by
 * @param loadsOnlyPersistent whether a start skips the keys whose values all have a TTL
 */
public record IndexDefinition(
    String name,
    String glob,
    List<String> geoPaths,
    List<String> fieldPaths,
    boolean loadsOnlyPersistent) {
  /** A query names its filters by their fields, beside these parameters. */
  public static final Set<String> QUERY_PARAMETERS =
      Set.of("box", "older_than_ms", "limit", "grid");

  private static final Pattern NAME = Pattern.compile("\\w[\\w.:-]{0,63}");

  public IndexDefinition {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "--name must have 1 to 64 letters, digits and _ . : -, but is '" + name + "'");
    }
    if (geoPaths.isEmpty()
        || geoPaths.size() > 2
        || Set.copyOf(geoPaths).size() < geoPaths.size()) {
      throw new IllegalArgumentException(
          "--geo must be LONGITUDE,LATITUDE or one field with an array of both, but is "
              + geoPaths);
    }
    for (String path : fieldPaths) {
      if (QUERY_PARAMETERS.contains(path)) {
        throw new IllegalArgumentException(
            "--field " + path + " has the name of a query parameter");
      }
    }
    geoPaths = List.copyOf(geoPaths);
    fieldPaths = fieldPaths.stream().distinct().toList();
    try {
      var unusedGlob = new Glob(glob.getBytes(UTF_8));
      FieldSelection.parseOption(String.join(",", listPaths(geoPaths, fieldPaths)).getBytes(UTF_8));
    } catch (RequestException | IllegalArgumentException e) {
      throw new IllegalArgumentException("invalid --match, --geo or --field: " + e.getMessage(), e);
    }
  }

  private static List<String> listPaths(List<String> geoPaths, List<String> fieldPaths) {
    return Stream.concat(geoPaths.stream(), fieldPaths.stream()).distinct().toList();
  }

  /** Returns each field that the index needs, once. */
  List<String> listPaths() {
    return listPaths(geoPaths, fieldPaths);
  }

  ChangeQuery createQuery(int firstSlot, int lastSlot) {
    ChangeQuery query =
        ChangeQuery.START
            .slots(firstSlot, lastSlot)
            .match(glob)
            .fields(listPaths().toArray(String[]::new));
    return loadsOnlyPersistent ? query.persistent() : query;
  }
}
