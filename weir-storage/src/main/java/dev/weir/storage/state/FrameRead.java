package dev.weir.storage.state;

import dev.weir.core.version.Version;
import dev.weir.protocol.direct.ValueCompressor;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.PageCache;
import dev.weir.storage.log.SegmentFiles;
import dev.weir.storage.run.BlockSource;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.Run;
import dev.weir.storage.run.RunLocations;
import dev.weir.storage.run.RunValueReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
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

  /** {@link #frame} has the size for an uncompressed value, and its header is still unknown. */
  private boolean mayBeShorter;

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

  /** Returns whether the frame or its dictionary must come from {@link #readFrames}. */
  public boolean needsDisk() {
    return value == null && frame.length > 0;
  }

  /** Makes {@link #readFrames} read the whole frame. */
  public void prepareDiskRead() {
    frame = new byte[RecordFormat.getValueFrameBytes(owner.key(), version)];
    missingBytes = frame.length;
    mayBeShorter =
        Addresses.isLogSegment(Addresses.getSegmentId(getAddress()))
            && version.valueLength() <= ValueCompressor.MAX_VALUE_BYTES;
  }

  /** Copies what {@code pages} hold of this key's frame at {@code address}. Event loop only. */
  public void copyCachedBytes(PageCache pages, long address) {
    byte[] header = new byte[FrameFormat.FRAME_HEADER_BYTES];
    if (pages.copyCachedBytes(address, header) > 0) {
      prepareDiskRead(); // A commit keeps all its pages until it is durable.
    } else {
      int maxBytes = RecordFormat.getValueFrameBytes(owner.key(), version);
      frame = new byte[FrameFormat.getFrameBytes(header, 0, maxBytes)];
      missingBytes = pages.copyCachedBytes(address, frame);
    }
  }

  /**
   * Sets {@link #value} if {@link #frame} is this key's frame at {@code address}. It keeps a frame
   * whose dictionary {@code dictionaries} lacks.
   */
  private void verifyFrame(FrameFormat format, long address, LogDictionaries.Source dictionaries)
      throws IOException {
    ByteBuffer content = ByteBuffer.wrap(frame);
    RecordFormat.Frame decoded =
        format.isValid(address, content)
            ? RecordFormat.decodeFrame(content.position(FrameFormat.FRAME_HEADER_BYTES))
            : null;
    if (decoded == null || !decoded.owner().key().equals(owner.key())) {
      frame = NO_FRAME;
      return;
    }
    value = LogDictionaries.decodeValue(decoded, address, dictionaries);
    if (value != null && !retainsFrame) {
      frame = NO_FRAME;
    }
  }

  /** As {@link #verifyFrame}, with a source that does not block. */
  public void verifyCachedFrame(
      FrameFormat format, long address, LogDictionaries.Source dictionaries) {
    try {
      verifyFrame(format, address, dictionaries);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
  public static void readFrames(
      List<FrameRead> reads,
      SegmentFiles files,
      FrameFormat format,
      LogDictionaries.Source dictionaries)
      throws IOException {
    List<FrameRead> missing = reads.stream().filter(read -> read.missingBytes > 0).toList();
    for (int first = 0, end = 1; first < missing.size(); first = end++) {
      while (end < missing.size()
          && missing.get(end).getAddress() - missing.get(end - 1).getMissingEnd() <= MAX_GAP_BYTES
          && missing.get(end).getMissingEnd() - missing.get(first).getAddress() <= MAX_RUN_BYTES) {
        end++;
      }
      readRun(missing.subList(first, end), files);
    }
    for (FrameRead read : reads) {
      read.verifyFrame(format, read.getAddress(), dictionaries);
    }
  }

  private static void readRun(List<FrameRead> run, SegmentFiles files) throws IOException {
    FrameRead last = run.get(run.size() - 1);
    long address = run.get(0).getAddress();
    int lastIndex = (int) (last.getAddress() - address);
    int maxBytes = lastIndex + last.missingBytes;
    // A frame that may be compressed can end with the file, before maxBytes.
    int minBytes = last.mayBeShorter ? lastIndex + FrameFormat.FRAME_HEADER_BYTES : maxBytes;
    byte[] bytes = run.size() == 1 ? last.frame : new byte[maxBytes];
    int byteCount = tryReadBytes(files, address, bytes, minBytes, maxBytes);
    for (FrameRead read : run) {
      if (byteCount > 0) {
        read.copyDiskBytes(files, bytes, (int) (read.getAddress() - address), byteCount);
      } else if (run.size() > 1) {
        readRun(List.of(read), files); // A truncated segment may still hold the first frames.
      } else {
        Arrays.fill(read.frame, (byte) 0);
      }
    }
  }

  /** The frame starts at {@code index} of {@code bytes}, which are valid up to {@code endIndex}. */
  private void copyDiskBytes(SegmentFiles files, byte[] bytes, int index, int endIndex)
      throws IOException {
    if (mayBeShorter) {
      missingBytes = FrameFormat.getFrameBytes(bytes, index, frame.length);
      frame = missingBytes == frame.length ? frame : new byte[missingBytes];
    }
    if (index + missingBytes <= endIndex) {
      System.arraycopy(bytes, index, frame, 0, missingBytes);
    } else if (tryReadBytes(files, getAddress(), frame, missingBytes, missingBytes) == 0) {
      Arrays.fill(frame, (byte) 0);
    }
  }

  /** As {@link SegmentFiles#readBytes}; returns 0 if the segment was freed or is truncated. */
  static int tryReadBytes(
      SegmentFiles files, long address, byte[] target, int minBytes, int maxBytes)
      throws IOException {
    try {
      return files.readBytes(address, target, minBytes, maxBytes);
    } catch (NoSuchFileException | ClosedChannelException | EOFException e) {
      return 0;
    }
  }
}
