package dev.weir.indexer.index;

import static dev.weir.indexer.index.RowTable.NO_ROW;

import ch.ethz.globis.phtree.PhEntry;
import ch.ethz.globis.phtree.PhTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows near a box. A PH-tree holds the occupied tiles of a grid, and a tile has a linked
 * list of rows for each of its cells. Most moves stay in their cell and cost nothing, and few
 * allocate (journal/spatial-index.md).
 *
 * <p>Thread ownership: as for the lock of {@link SpatialIndex}.
 */
final class CellTree {
  /** A cell is 1.7 km high. */
  private static final int CELLS_PER_DEGREE = 64;

  private static final int CELLS_PER_TILE_SIDE = 16;

  private static final class Tile {
    final int[] firstRows = new int[CELLS_PER_TILE_SIDE * CELLS_PER_TILE_SIDE];
    int rowCount;

    Tile() {
      Arrays.fill(firstRows, NO_ROW);
    }
  }

  private final PhTree<Tile> tiles = PhTree.create(2);

  /** The same tiles, for updates. A lookup in the tree has a cache miss at each level. */
  private final Long2ObjectMap<Tile> tilesById = new Long2ObjectOpenHashMap<>();

  /** For each row, the next and the previous row of its cell. */
  private int[] links = {};

  private static int toGrid(double degrees) {
    return (int) ((degrees + 180) * CELLS_PER_DEGREE);
  }

  private static long[] getTileKey(double longitude, double latitude) {
    return new long[] {
      toGrid(longitude) / CELLS_PER_TILE_SIDE, toGrid(latitude) / CELLS_PER_TILE_SIDE
    };
  }

  private static int getCellIndex(int x, int y) {
    return y % CELLS_PER_TILE_SIDE * CELLS_PER_TILE_SIDE + x % CELLS_PER_TILE_SIDE;
  }

  private static long getTileId(double longitude, double latitude) {
    long[] key = getTileKey(longitude, latitude);
    return key[0] << Integer.SIZE | key[1];
  }

  void addRow(int row, double longitude, double latitude) {
    Tile tile = tilesById.get(getTileId(longitude, latitude));
    if (tile == null) {
      tile = new Tile();
      tilesById.put(getTileId(longitude, latitude), tile);
      tiles.put(getTileKey(longitude, latitude), tile);
    }
    tile.rowCount++;
    links = IntArrays.grow(links, 2 * row + 2);
    linkRow(tile, getCellIndex(toGrid(longitude), toGrid(latitude)), row);
  }

  void removeRow(int row, double longitude, double latitude) {
    Tile tile = tilesById.get(getTileId(longitude, latitude));
    unlinkRow(tile, getCellIndex(toGrid(longitude), toGrid(latitude)), row);
    if (--tile.rowCount == 0) {
      tilesById.remove(getTileId(longitude, latitude));
      tiles.remove(getTileKey(longitude, latitude));
    }
  }

  void moveRow(int row, double longitude, double latitude, Report next) {
    if (toGrid(longitude) == toGrid(next.longitude())
        && toGrid(latitude) == toGrid(next.latitude())) {
      return;
    }
    long tileId = getTileId(longitude, latitude);
    if (tileId == getTileId(next.longitude(), next.latitude())) {
      Tile tile = tilesById.get(tileId);
      unlinkRow(tile, getCellIndex(toGrid(longitude), toGrid(latitude)), row);
      linkRow(tile, getCellIndex(toGrid(next.longitude()), toGrid(next.latitude())), row);
    } else {
      removeRow(row, longitude, latitude);
      addRow(row, next.longitude(), next.latitude());
    }
  }

  private void linkRow(Tile tile, int cellIndex, int row) {
    int nextRow = tile.firstRows[cellIndex];
    links[2 * row] = nextRow;
    links[2 * row + 1] = NO_ROW;
    if (nextRow != NO_ROW) {
      links[2 * nextRow + 1] = row;
    }
    tile.firstRows[cellIndex] = row;
  }

  private void unlinkRow(Tile tile, int cellIndex, int row) {
    int nextRow = links[2 * row];
    int previousRow = links[2 * row + 1];
    if (nextRow != NO_ROW) {
      links[2 * nextRow + 1] = previousRow;
    }
    if (previousRow != NO_ROW) {
      links[2 * previousRow] = nextRow;
    } else {
      tile.firstRows[cellIndex] = nextRow;
    }
  }

  /** Returns the rows of the cells that meet {@code box}, or null above {@code maxRowCount}. */
  @Nullable IntArrayList findCandidates(Box box, int maxRowCount) {
    if (box.west() > box.east() && toGrid(box.west()) == toGrid(box.east())) {
      return null; // Both parts of the box would list the cells of this column.
    }
    var candidates = new IntArrayList();
    int tileCount = 0;
    for (Box part : box.splitAtAntimeridian()) {
      PhTree.PhQuery<Tile> query =
          tiles.query(getTileKey(part.west(), part.south()), getTileKey(part.east(), part.north()));
      while (query.hasNext()) {
        if (++tileCount > maxRowCount / CELLS_PER_TILE_SIDE || candidates.size() > maxRowCount) {
          return null; // Reading a tile takes about as long as that many rows.
        }
        addFirstRows(query.nextEntryReuse(), part, candidates);
      }
    }
    // All lists advance in turn, so that their cache misses overlap.
    for (int index = 0; index < candidates.size() && candidates.size() <= maxRowCount; index++) {
      int nextRow = links[2 * candidates.getInt(index)];
      if (nextRow != NO_ROW) {
        candidates.add(nextRow);
      }
    }
    return candidates.size() <= maxRowCount ? candidates : null;
  }

  private static void addFirstRows(PhEntry<Tile> tile, Box box, IntArrayList rows) {
    int left = (int) tile.getKey()[0] * CELLS_PER_TILE_SIDE;
    int bottom = (int) tile.getKey()[1] * CELLS_PER_TILE_SIDE;
    int lastX = Math.min(left + CELLS_PER_TILE_SIDE - 1, toGrid(box.east()));
    int lastY = Math.min(bottom + CELLS_PER_TILE_SIDE - 1, toGrid(box.north()));
    int[] firstRows = tile.getValue().firstRows;
    for (int y = Math.max(bottom, toGrid(box.south())); y <= lastY; y++) {
      for (int x = Math.max(left, toGrid(box.west())); x <= lastX; x++) {
        if (firstRows[getCellIndex(x, y)] != NO_ROW) {
          rows.add(firstRows[getCellIndex(x, y)]);
        }
      }
    }
  }
}
