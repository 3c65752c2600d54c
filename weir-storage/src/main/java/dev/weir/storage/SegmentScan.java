package dev.weir.storage;

import dev.weir.storage.RecordFormat.Frame;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.DeadFrames;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentReader;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one closed segment after another, in slices. One slice at a time. */
final class SegmentScan {
  /** A value frame that the index may refer to. */
  record StoredValue(PartitionKey owner, long address, byte[] value) {}

  /**
   * A part of a segment.
   *
   * @param verifiedBytes the length of the segment's prefix that consists of complete commits
   */
  record Slice(List<StoredValue> values, long byteCount, boolean isLast, int verifiedBytes) {}

  private final StoreResources resources;
  private @Nullable SegmentReader reader;
  private int segmentId;
  private boolean isPositioned;
  private int verifiedBytes;
  private boolean hasGap;

  SegmentScan(StoreResources resources) {
    this.resources = resources;
  }

  /** Returns the segment being read, or 0. */
  int getSegmentId() {
    return segmentId;
  }

  void selectSegment(int newSegmentId) {
    segmentId = newSegmentId;
    isPositioned = false;
  }

  /** Reads about {@code maxBytes}. A failure restarts the segment. */
  CompletableFuture<Slice> readSlice(long maxBytes, boolean needsValues) {
    DeadFrames deadFrames = resources.segments.copyDeadFrames(segmentId);
    return resources.backgroundReaders.call(
        () -> {
          try {
            return readFrames(maxBytes, needsValues, deadFrames);
          } catch (NoSuchFileException | ClosedChannelException | EOFException e) {
            return new Slice(List.of(), 1, true, 0);
          } catch (IOException e) {
            isPositioned = false;
            throw e;
          }
        });
  }

  private Slice readFrames(long maxBytes, boolean needsValues, DeadFrames deadFrames)
      throws IOException {
    if (reader == null) {
      reader = new SegmentReader(resources.files, resources.format);
    }
    if (!isPositioned) {
      reader.seek(Addresses.of(segmentId, 0));
      isPositioned = true;
      verifiedBytes = 0;
      hasGap = false;
    }
    var values = new ArrayList<StoredValue>();
    int startOffset = reader.getOffset();
    boolean isLast = false;
    // A replay on a full disk leaves staged values in the log.
    boolean mayBeReplayed = resources.files.getInitialSegmentIds().contains(segmentId);

    while (!isLast && reader.getOffset() - startOffset < maxBytes) {
      ByteBuffer payload = reader.nextFrame();
      if (payload == null) {
        hasGap |= !reader.isCommitComplete();
        if (!hasGap) {
          verifiedBytes = Addresses.alignUp(reader.getOffset());
        }
        isLast = !reader.nextCommit();
        hasGap |= Addresses.alignDown(reader.getOffset()) != verifiedBytes;
      } else if (needsValues
          && (payload.get(0) == RecordFormat.VALUE
              || (mayBeReplayed && payload.get(0) == RecordFormat.STAGED_VALUE))
          && !deadFrames.isDead(
              reader.getFrameAddress(), FrameFormat.FRAME_HEADER_BYTES + payload.remaining())) {
        Frame frame = RecordFormat.decodeFrame(payload);
        values.add(new StoredValue(frame.owner(), reader.getFrameAddress(), frame.copyBody()));
      }
    }
    return new Slice(values, Math.max(1, reader.getOffset() - startOffset), isLast, verifiedBytes);
  }
}
