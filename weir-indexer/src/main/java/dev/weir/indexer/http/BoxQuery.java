package dev.weir.indexer.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.indexer.feed.IndexDefinition;
import dev.weir.indexer.index.Box;
import dev.weir.indexer.index.Selection;
import dev.weir.server.data.Arguments;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpError;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that select keys over HTTP.
 *
 * @param olderThanMs the least age of a key's write, or {@link #ANY_AGE}
 */
record BoxQuery(Box box, long olderThanMs, List<Selection.FieldFilter> filters) {
  private static final long ANY_AGE = -1;

  /** {@code otherName} is the one further parameter that the route takes. */
  static BoxQuery parseCall(HttpCall call, IndexDefinition definition, String otherName) {
    Set<String> names = new HashSet<>(Set.of("box", "older_than_ms", otherName));
    List<Selection.FieldFilter> filters = new ArrayList<>();
    for (int index = 0; index < definition.fieldPaths().size(); index++) {
      // The router decodes each byte of a name to one character.
      String name = new String(definition.fieldPaths().get(index).getBytes(UTF_8), ISO_8859_1);
      names.add(name);
      String text = call.getParameter(name);
      if (text != null) {
        filters.add(Selection.FieldFilter.ofText(index, text));
      }
    }
    call.checkParameterNames(names);
    byte[] age = call.parameters().get("older_than_ms");
    return new BoxQuery(
        parseBox(call.getParameter("box")),
        age == null ? ANY_AGE : Arguments.parseInteger("older_than_ms", age, 0),
        filters);
  }

  private static Box parseBox(@Nullable String text) {
    if (text == null) {
      return Box.WORLD;
    }
    try {
      double[] edges = Stream.of(text.split(",", 5)).mapToDouble(Double::parseDouble).toArray();
      if (edges.length != 4) {
        throw new IllegalArgumentException("it does not have 4 numbers");
      }
      return new Box(edges[0], edges[1], edges[2], edges[3]);
    } catch (IllegalArgumentException e) {
      throw HttpError.createBadRequest(
          "box must be WEST,SOUTH,EAST,NORTH, but is '%s': %s".formatted(text, e.getMessage()));
    }
  }

  Selection toSelection(HttpCall call, long nowMs) {
    return new Selection(
        box,
        olderThanMs == ANY_AGE ? Long.MAX_VALUE : nowMs - olderThanMs,
        filters,
        call.caller().principal()::canRead);
  }
}
