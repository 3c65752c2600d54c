package dev.weir.storage.index;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;

/**
 * The newest sorted runs of the index, which one compaction can merge. A run is a file of level 0
 * or a whole higher level.
 *
 * @param outputLevel the level of the oldest of these runs
 * @param newerBytes the size of all but the oldest of these runs
 */
public record SortedRuns(
    List<String> fileNames,
    int outputLevel,
    long byteCount,
    long newerBytes,
    boolean isWholeIndex) {

  static int countRuns(ColumnFamilyMetaData metadata) {
    return metadata.levels().stream()
        .mapToInt(
            level -> Math.min(level.files().size(), level.level() == 0 ? Integer.MAX_VALUE : 1))
        .sum();
  }

  /** Selects as many runs as fit in {@code maxBytes}. RocksDB lists the newest first. */
  static SortedRuns selectNewest(ColumnFamilyMetaData metadata, long maxBytes) {
    var fileNames = new ArrayList<String>();
    int outputLevel = 0;
    long byteCount = 0;
    long newerBytes = 0;
    for (LevelMetaData level : metadata.levels()) {
      List<SstFileMetaData> files = level.files();
      int filesPerRun = level.level() == 0 ? 1 : files.size();
      for (int first = 0; first < files.size(); first += filesPerRun) {
        List<SstFileMetaData> run = files.subList(first, first + filesPerRun);
        long runBytes = run.stream().mapToLong(SstFileMetaData::size).sum();
        if (byteCount + runBytes > maxBytes) {
          return new SortedRuns(fileNames, outputLevel, byteCount, newerBytes, false);
        }
        run.forEach(file -> fileNames.add(file.fileName()));
        outputLevel = level.level();
        newerBytes = byteCount;
        byteCount += runBytes;
      }
    }
    return new SortedRuns(fileNames, outputLevel, byteCount, newerBytes, true);
  }
}
