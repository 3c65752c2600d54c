package dev.weir.storage.state;

import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentFiles;
import dev.weir.storage.run.BlockSource;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.Run;
import dev.weir.storage.run.RunLocations;
import dev.weir.storage.run.RunValueReader;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The read of one value's frame. The event loop owns it, except while a reader thread runs it. */
public final class FrameRead {
  /** Reading a gap of this size costs less than a second request. */
  private static final int MAX_GAP_BYTES = 2 * Addresses.BLOCK_BYTES;

  private static final int MAX_RUN_BYTES = 256 << 10;

  private static final byte[] NO_FRAME = {};

  public final int keyIndex;
  public final PartitionKey owner;
  public final Version version;

  /** Empty before its allocation, and after {@link #verifyFrame} unless {@link #retainsFrame}. */
  public byte[] frame = NO_FRAME;

  public boolean retainsFrame;

  /** The run that holds the value in place of a frame. {@link #frame} is then the value itself. */
  public @Nullable Run sortedRun;

  /** The length of the prefix of {@link #frame} that comes from disk. */
  public int missingBytes;

  /** Null unless the frame has passed {@link #verifyFrame}. */
  public byte @Nullable [] value;

  public FrameRead(int keyIndex, PartitionKey owner, Version version) {
    this.keyIndex = keyIndex;
    this.owner = owner;
    this.version = version;
  }

  public long getAddress() {
    return version.location();
  }

  private long getMissingEnd() {
    return getAddress() + missingBytes;
  }

  /**
   * Returns the value in {@code content}, or null unless that is this key's frame at {@code
   * address}.
   */
  public byte @Nullable [] extractValue(FrameFormat format, long address, byte[] content) {
    return format.isValid(address, ByteBuffer.wrap(content))
            && RecordFormat.hasKey(content, owner.key())
        ? Arrays.copyOfRange(content, content.length - version.valueLength(), content.length)
        : null;
  }

  public void verifyFrame(FrameFormat format) {
    value = extractValue(format, getAddress(), frame);
    if (!retainsFrame) {
      frame = NO_FRAME;
    }
  }

  /** Reads values from their sorted runs. An unreadable one stays null. Blocks. */
  public static void readRunValues(List<FrameRead> reads, BlockSource blocks) throws IOException {
    var values = new RunValueReader(blocks);
    for (FrameRead read : reads) {
      int entryIndex = RunLocations.getEntryIndex(read.getAddress());
      try {
        read.value =
            values.readValue(Objects.requireNonNull(read.sortedRun).findValue(entryIndex, blocks));
      } catch (LostEntriesException e) {
        read.value = null;
      }
      if (read.retainsFrame && read.value != null) {
        read.frame = read.value;
      }
    }
  }

  /** Reads and verifies {@code reads}, which are sorted by address. Blocks. */
  public static void readFrames(List<FrameRead> reads, SegmentFiles files, FrameFormat format)
      throws IOException {
    for (int first = 0, end = 1; first < reads.size(); first = end++) {
      while (end < reads.size()
          && reads.get(end).getAddress() - reads.get(end - 1).getMissingEnd() <= MAX_GAP_BYTES
          && reads.get(end).getMissingEnd() - reads.get(first).getAddress() <= MAX_RUN_BYTES) {
        end++;
      }
      readRun(reads.subList(first, end), files);
    }
    reads.forEach(read -> read.verifyFrame(format));
  }

  private static void readRun(List<FrameRead> run, SegmentFiles files) throws IOException {
    if (run.size() > 1) {
      long address = run.get(0).getAddress();
      byte[] bytes = new byte[(int) (run.get(run.size() - 1).getMissingEnd() - address)];
      if (tryReadBytes(files, address, bytes, bytes.length)) {
        for (FrameRead read : run) {
          System.arraycopy(
              bytes, (int) (read.getAddress() - address), read.frame, 0, read.missingBytes);
        }
        return;
      }
    }
    // A truncated segment may still hold the first frames of a run.
    for (FrameRead read : run) {
      if (!tryReadBytes(files, read.getAddress(), read.frame, read.missingBytes)) {
        Arrays.fill(read.frame, (byte) 0);
      }
    }
  }

  /** Returns false if the segment was freed during the read, or is truncated. */
  private static boolean tryReadBytes(SegmentFiles files, long address, byte[] target, int length)
      throws IOException {
    try {
      files.readBytes(address, target, length);
      return true;
    } catch (NoSuchFileException | ClosedChannelException | EOFException e) {
      return false;
    }
  }
}
