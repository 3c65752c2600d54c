package dev.weir.storage.maintenance;

import dev.weir.protocol.direct.CompressedValue;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.LiveFrames;
import dev.weir.storage.log.SegmentReader;
import dev.weir.storage.state.LogDictionaries;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.RecordFormat.Frame;
import dev.weir.storage.state.StoreResources;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one segment after another, in slices. One slice at a time. */
public final class SegmentScan {
  /** A value frame that the index may refer to. Most are dead, so they are decompressed lazily. */
  public record StoredValue(PartitionKey owner, long address, Supplier<byte[]> value) {}

  /**
   * A part of a segment.
   *
   * @param verifiedBytes the length of the segment's prefix that consists of complete commits
   */
  public record Slice(
      List<StoredValue> values, long byteCount, boolean isLast, int verifiedBytes) {}

  /** A separate read costs about as much as reading this many more bytes. */
  private static final int READ_COST_BYTES = 32 << 10;

  private final StoreResources resources;
  private @Nullable SegmentReader reader;
  private int segmentId;
  private boolean isPositioned;
  private int verifiedBytes;
  private boolean hasGap;
  private boolean includesHistory;

  /**
   * The snapshot that the current pass reads, or null if it reads all frames. A pass keeps its
   * mode, because the two position the reader differently.
   */
  private @Nullable LiveFrames passLiveFrames;

  /** Where {@link #readLiveFrames} continues, and the end of its current read. */
  private int nextOffset;

  private int runEndOffset;

  public SegmentScan(StoreResources resources) {
    this.resources = resources;
  }

  /** Returns the segment being read, or 0. */
  int getSegmentId() {
    return segmentId;
  }

  public void selectSegment(int newSegmentId) {
    segmentId = newSegmentId;
    isPositioned = false;
    includesHistory = false;
  }

  /**
   * Starts the segment again with its {@code HISTORY_VALUE} frames, unless this pass had them. The
   * first pass omits them, because few are live and each takes a lookup in a run.
   */
  boolean tryStartHistoryPass() {
    isPositioned = false;
    boolean isStarted = !includesHistory;
    includesHistory = true;
    return isStarted;
  }

  private boolean isSelectedValue(ByteBuffer payload) {
    byte type = payload.get(0);
    return includesHistory
        ? type == RecordFormat.HISTORY_VALUE || type == RecordFormat.COMPRESSED_HISTORY_VALUE
        : type == RecordFormat.VALUE || type == RecordFormat.COMPRESSED_VALUE;
  }

  /**
   * Reads about {@code maxBytes}, in which a compressed value counts with its full size. A failure
   * restarts the segment.
   */
  public CompletableFuture<Slice> readSlice(long maxBytes, boolean needsValues) {
    if (!isPositioned) {
      passLiveFrames = needsValues ? resources.segments.copyLiveFrames(segmentId) : null;
    }
    LiveFrames liveFrames = passLiveFrames;
    return resources.backgroundReaders.call(
        () -> {
          try {
            return liveFrames == null
                ? readAllFrames(positionReader(), maxBytes, needsValues)
                : readLiveFrames(positionReader(), maxBytes, liveFrames);
          } catch (NoSuchFileException | ClosedChannelException | EOFException e) {
            return new Slice(List.of(), 1, true, 0);
          } catch (IOException e) {
            isPositioned = false;
            throw e;
          }
        });
  }

  private SegmentReader positionReader() throws IOException {
    if (reader == null) {
      reader = new SegmentReader(resources.files, resources.format);
    }
    if (!isPositioned) {
      reader.seek(Addresses.of(segmentId, 0));
      isPositioned = true;
      verifiedBytes = 0;
      hasGap = false;
      nextOffset = 0;
      runEndOffset = 0;
    }
    return reader;
  }

  private Slice readAllFrames(SegmentReader reader, long maxBytes, boolean needsValues)
      throws IOException {
    var values = new ArrayList<StoredValue>();
    int startOffset = reader.getOffset();
    long expansionBytes = 0;
    boolean isLast = false;
    // A replay on a full disk leaves staged values in the log.
    boolean mayBeReplayed = resources.files.getInitialSegmentIds().contains(segmentId);

    while (!isLast && reader.getOffset() - startOffset + expansionBytes < maxBytes) {
      ByteBuffer payload = reader.nextFrame();
      if (payload == null) {
        // A replay keeps the intact writes of a torn commit.
        if (needsValues
            && mayBeReplayed
            && reader.skipToIntactFrame(RecordFormat::isPayloadPrefix)) {
          continue;
        }
        hasGap |= !reader.isCommitComplete();
        if (!hasGap) {
          verifiedBytes = Addresses.alignUp(reader.getOffset());
        }
        isLast = !reader.nextCommit();
        hasGap |= Addresses.alignDown(reader.getOffset()) != verifiedBytes;
      } else if (needsValues
          && (isSelectedValue(payload)
              || (mayBeReplayed && payload.get(0) == RecordFormat.STAGED_VALUE))) {
        expansionBytes += addValue(values, payload, reader.getFrameAddress());
      }
    }
    return new Slice(values, Math.max(1, reader.getOffset() - startOffset), isLast, verifiedBytes);
  }

  /** Verifies no prefix. Overwritten keys leave about 1% of a segment live when it is cleaned. */
  private Slice readLiveFrames(SegmentReader reader, long maxBytes, LiveFrames liveFrames)
      throws IOException {
    var values = new ArrayList<StoredValue>();
    long byteCount = 0;
    long expansionBytes = 0;
    int granuleOffset;
    while ((granuleOffset = liveFrames.findLiveGranule(nextOffset)) != LiveFrames.NO_OFFSET
        && byteCount + expansionBytes < maxBytes) {
      int previousOffset = reader.getOffset();
      int startOffset = Math.max(previousOffset, liveFrames.getFirstFrameOffset(granuleOffset));
      if (granuleOffset >= runEndOffset) {
        runEndOffset = findRunEnd(liveFrames, granuleOffset);
      }
      reader.seekFrame(startOffset, runEndOffset);
      nextOffset = granuleOffset + LiveFrames.GRANULE_BYTES;
      for (ByteBuffer payload;
          reader.getOffset() < nextOffset && (payload = reader.nextFrame()) != null; ) {
        if (isSelectedValue(payload)
            && Addresses.getOffset(reader.getFrameAddress()) >= granuleOffset) {
          expansionBytes += addValue(values, payload, reader.getFrameAddress());
        }
      }
      byteCount +=
          Math.min(READ_COST_BYTES, startOffset - previousOffset)
              + (reader.getOffset() - startOffset);
    }
    return new Slice(values, Math.max(1, byteCount), granuleOffset == LiveFrames.NO_OFFSET, 0);
  }

  /** Returns an offset one block past the live granules that are cheaper to read together. */
  private static int findRunEnd(LiveFrames liveFrames, int granuleOffset) {
    int lastOffset = granuleOffset;
    for (int offset = granuleOffset;
        offset != LiveFrames.NO_OFFSET && offset - lastOffset <= READ_COST_BYTES;
        offset = liveFrames.findLiveGranule(offset + LiveFrames.GRANULE_BYTES)) {
      lastOffset = offset;
    }
    return lastOffset + Addresses.BLOCK_BYTES;
  }

  /**
   * Returns the bytes that decompression adds to the value. Omits a value whose dictionary is
   * corrupt, as the reader omits a corrupt frame.
   */
  private int addValue(List<StoredValue> values, ByteBuffer payload, long address)
      throws IOException {
    Frame frame = RecordFormat.decodeFrame(payload);
    if (RecordFormat.isCompressedValue(frame.type())) {
      CompressedValue value =
          LogDictionaries.decodeCompressedValue(frame, address, resources.diskDictionaries);
      if (value != null) {
        values.add(new StoredValue(frame.owner(), address, value::decompress));
        return value.getPlainLength() - value.getBytes().length;
      }
    } else {
      byte[] value = frame.copyBody();
      values.add(new StoredValue(frame.owner(), address, () -> value));
    }
    return 0;
  }
}
