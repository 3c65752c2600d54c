package dev.weir.storage.run;

import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;

/** Reads blocks from their segments, through one read-ahead window. One thread at a time. */
public final class BlockReader implements BlockSource {
  /** The window of a sequential reader, which one disk read fills. */
  public static final int READ_AHEAD_BYTES = 60 << 10;

  private final SegmentFiles files;
  private final FrameFormat format;
  private final int readAheadBytes;
  private byte[] window = {};
  private long windowAddress;
  private int windowBytes;

  public BlockReader(SegmentFiles files, FrameFormat format, int readAheadBytes) {
    this.files = files;
    this.format = format;
    this.readAheadBytes = readAheadBytes;
  }

  @Override
  public byte[] readContent(BlockAddress block) throws IOException {
    int frameIndex = loadFrame(block);
    return BlockCodec.decodeContent(block, window, frameIndex);
  }

  /** Returns the block as it is stored, without the frame's header. Valid until the next read. */
  ByteBuffer readPayload(BlockAddress block) throws IOException {
    int payloadIndex = loadFrame(block) + FrameFormat.FRAME_HEADER_BYTES;
    return ByteBuffer.wrap(
        window, payloadIndex, block.frameBytes() - FrameFormat.FRAME_HEADER_BYTES);
  }

  /** Verifies the block's frame, and returns its index in the window. */
  private int loadFrame(BlockAddress block) throws IOException {
    int frameBytes = block.frameBytes();
    if (frameBytes < BlockCodec.HEADER_BYTES || frameBytes > BlockCodec.MAX_FRAME_BYTES) {
      throw new CorruptBlockException(block, "frameBytes=" + frameBytes);
    }
    if (block.address() < windowAddress
        || block.address() + frameBytes > windowAddress + windowBytes) {
      fillWindow(block);
    }
    int frameIndex = (int) (block.address() - windowAddress);
    if (!format.isValid(block.address(), ByteBuffer.wrap(window, frameIndex, frameBytes))) {
      throw new CorruptBlockException(block, "checksum mismatch");
    }
    return frameIndex;
  }

  private void fillWindow(BlockAddress block) throws IOException {
    int maxBytes = Math.max(block.frameBytes(), readAheadBytes);
    if (window.length < maxBytes) {
      window = new byte[maxBytes];
    }
    windowAddress = block.address();
    windowBytes = 0;
    try {
      windowBytes = files.readBytes(windowAddress, window, block.frameBytes(), maxBytes);
    } catch (NoSuchFileException | ClosedChannelException | EOFException e) {
      throw new CorruptBlockException(block, e.toString());
    }
  }
}
