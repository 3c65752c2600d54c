package dev.weir.indexer.http;

import dev.weir.indexer.feed.LiveIndex;
import dev.weir.indexer.index.Box;
import dev.weir.indexer.index.Selection;
import dev.weir.server.http.HttpError;
import dev.weir.server.http.HttpReply;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The number of keys in each cell of a grid over a box, for a map that cannot draw each key.
 *
 * @param counts row by row from the north-west. The cells have equal sizes in degrees.
 */
record DensityGrid(long lagMs, int columns, int rows, long total, int[] counts) {
  private static final int MAX_SIDE_LENGTH = 512;
  private static final Pattern SIZE = Pattern.compile("([1-9]\\d{0,2})x([1-9]\\d{0,2})");

  static DensityGrid countKeys(LiveIndex live, Selection selection, String size) {
    Matcher sides = SIZE.matcher(size);
    int columnCount = sides.matches() ? Integer.parseInt(sides.group(1)) : Integer.MAX_VALUE;
    int rowCount = sides.matches() ? Integer.parseInt(sides.group(2)) : Integer.MAX_VALUE;
    if (Math.max(columnCount, rowCount) > MAX_SIDE_LENGTH) {
      throw HttpError.createBadRequest(
          "grid must be COLUMNSxROWS, each from 1 to %d, but is '%s'"
              .formatted(MAX_SIDE_LENGTH, size));
    }
    long lagMs = live.feedStatus().get().lagMs();
    Box box = selection.box();
    double columnsPerDegree = columnCount / box.getWidth();
    double rowsPerDegree = rowCount / (box.north() - box.south());
    int[] counts = new int[columnCount * rowCount];
    live.index()
        .visitMatches(
            selection,
            (table, row) -> {
              int x = (int) (box.getEastwardOffset(table.getLongitude(row)) * columnsPerDegree);
              int y = (int) ((box.north() - table.getLatitude(row)) * rowsPerDegree);
              counts[Math.min(y, rowCount - 1) * columnCount + Math.min(x, columnCount - 1)]++;
              return true;
            });
    return new DensityGrid(lagMs, columnCount, rowCount, IntStream.of(counts).sum(), counts);
  }

  HttpReply toReply() {
    byte[] body = HttpReply.ofJson(200, this).body().get();
    return new HttpReply(200, "application/json", () -> body, body.length);
  }
}
