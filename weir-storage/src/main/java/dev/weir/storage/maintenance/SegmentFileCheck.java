package dev.weir.storage.maintenance;

import dev.weir.storage.log.SegmentTable.Segment;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.StoreResources;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds segments that were deleted or truncated while the node runs, which the scrub would reach
 * only after days. A deleted index table stops the node. Event loop only.
 */
public final class SegmentFileCheck {
  private final StoreResources resources;
  private final DataLossTracker dataLoss;
  private boolean isRunning;
  private @Nullable String error;

  public SegmentFileCheck(StoreResources resources, DataLossTracker dataLoss) {
    this.resources = resources;
    this.dataLoss = dataLoss;
  }

  /** Compares the files with the lengths of {@code durableSegments}, unless a check is running. */
  public void startCheck(List<Segment> durableSegments) {
    if (isRunning) {
      return;
    }
    isRunning = true;
    resources
        .fileThread
        .call(
            () -> {
              resources.database.verifyTablesExist();
              return findShortSegments(durableSegments);
            })
        .thenAccept(
            segments ->
                segments.stream()
                    // A segment leaves the table before the store removes its file.
                    .filter(segment -> resources.segments.getLiveBytes(segment.id()) > 0)
                    .forEach(segment -> dataLoss.damagedSegmentIds.add(segment.id())))
        .whenComplete(
            (unused, failure) -> {
              isRunning = false;
              error = failure == null ? null : resources.translateFailure(failure).getMessage();
            });
  }

  private List<Segment> findShortSegments(List<Segment> segments) throws IOException {
    var shortSegments = new ArrayList<Segment>();
    for (Segment segment : segments) {
      if (getFileBytesOrZero(segment.id()) < segment.fileBytes()) {
        shortSegments.add(segment);
      }
    }
    return shortSegments;
  }

  private long getFileBytesOrZero(int segmentId) throws IOException {
    try {
      return resources.files.getFileBytes(segmentId);
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  /** Returns why the last check failed, or null. */
  public @Nullable String getError() {
    return error;
  }
}
