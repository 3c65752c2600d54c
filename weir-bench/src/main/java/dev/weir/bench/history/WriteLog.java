package dev.weir.bench.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Every write of one worker, 8 bytes each, off the heap so that the garbage collector never copies
 * it. A write's index is also its sequence number.
 *
 * <p>Thread ownership: only the worker's thread writes. Any thread may read below {@link #getSize}:
 * the vehicle, kind and creation time never change, and a flag is never cleared.
 *
 * <pre>
 * bits  0-26  vehicle index
 *      27-28  key kind
 *      29-32  flags
 *      33-53  creation time, in units of 100 ms since the start of the run (58 hours)
 *      54-63  time from creation to the last send or reply, in the same unit, saturating
 * </pre>
 */
public final class WriteLog {
  public static final int MAX_VEHICLE_COUNT = 1 << 27;

  static final long SENT = 1L << 29;
  public static final long OK = 1L << 30;

  /** Answered OK or HINTED. */
  static final long ACKNOWLEDGED = 1L << 31;

  /** An attempt failed, so a node may have received it at any later time. */
  static final long FAILED = 1L << 32;

  private static final int KIND_SHIFT = 27;
  private static final int CREATION_SHIFT = 33;
  private static final long MAX_CREATION = (1 << 21) - 1;
  private static final int DELAY_SHIFT = 54;
  private static final long MAX_DELAY = (1 << 10) - 1;
  private static final int TIME_UNIT_MS = 100;

  /**
   * Small, because the first touch of a new chunk delays the worker by one page fault per 4 KiB.
   */
  private static final int CHUNK_BYTES = 1 << 16;

  private static final int CHUNK_ENTRY_COUNT = CHUNK_BYTES / Long.BYTES;
  private static final KeyKind[] KINDS = KeyKind.values();

  private final List<ByteBuffer> chunks = new CopyOnWriteArrayList<>();
  private final long startEpochMs;
  private volatile long size;

  public WriteLog(long startEpochMs) {
    this.startEpochMs = startEpochMs;
  }

  public long getSize() {
    return size;
  }

  public long append(KeyKind kind, int vehicleIndex, long nowMs) {
    long creation = Math.max(0, nowMs - startEpochMs) / TIME_UNIT_MS;
    if (creation > MAX_CREATION) {
      throw new IllegalStateException("the run exceeds the history's limit of 58 hours");
    }
    long index = size;
    if (index % CHUNK_ENTRY_COUNT == 0) {
      addChunk();
    }
    setEntry(
        index, vehicleIndex | (long) kind.ordinal() << KIND_SHIFT | creation << CREATION_SHIFT);
    size = index + 1;
    return index;
  }

  /** Sets {@code flags} and records a send or a reply at {@code nowMs}. */
  void updateEntry(long index, long flags, long nowMs) {
    long entry = getEntry(index);
    long delay = Math.min(MAX_DELAY, (nowMs - getCreationMs(index)) / TIME_UNIT_MS + 1);
    long otherBits = entry & ~(MAX_DELAY << DELAY_SHIFT);
    setEntry(index, otherBits | flags | Math.max(delay, entry >>> DELAY_SHIFT) << DELAY_SHIFT);
  }

  boolean hasFlag(long index, long flag) {
    return (getEntry(index) & flag) != 0;
  }

  public int getVehicleIndex(long index) {
    return (int) getEntry(index) & (MAX_VEHICLE_COUNT - 1);
  }

  public KeyKind getKind(long index) {
    return KINDS[(int) (getEntry(index) >>> KIND_SHIFT) & 3];
  }

  /** No node received the write before this time. */
  long getCreationMs(long index) {
    return startEpochMs + (getEntry(index) >>> CREATION_SHIFT & MAX_CREATION) * TIME_UNIT_MS;
  }

  /** Every attempt was sent or answered before this time; {@link Long#MAX_VALUE} if unknown. */
  long getLastActivityMs(long index) {
    long delay = getEntry(index) >>> DELAY_SHIFT;
    return delay == MAX_DELAY || hasFlag(index, FAILED)
        ? Long.MAX_VALUE
        : getCreationMs(index) + delay * TIME_UNIT_MS;
  }

  public void saveToFile(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      for (ByteBuffer chunk : chunks) {
        int byteCount = (int) Math.min(CHUNK_BYTES, size * Long.BYTES - channel.position());
        ByteBuffer source = chunk.slice(0, byteCount);
        while (source.hasRemaining()) {
          channel.write(source);
        }
      }
    }
  }

  public static WriteLog loadFromFile(Path file, long startEpochMs, long expectedSize)
      throws IOException {
    WriteLog log = new WriteLog(startEpochMs);
    try (FileChannel channel = FileChannel.open(file)) {
      if (channel.size() != expectedSize * Long.BYTES) {
        throw new IOException(
            "%s has %d bytes, expected %d"
                .formatted(file, channel.size(), expectedSize * Long.BYTES));
      }
      while (channel.position() < channel.size()) {
        ByteBuffer target = log.addChunk().duplicate();
        while (target.hasRemaining() && channel.position() < channel.size()) {
          channel.read(target);
        }
      }
    }
    log.size = expectedSize;
    return log;
  }

  private ByteBuffer addChunk() {
    ByteBuffer chunk = ByteBuffer.allocateDirect(CHUNK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    chunks.add(chunk);
    return chunk;
  }

  private long getEntry(long index) {
    return getChunk(index).getLong(getOffset(index));
  }

  private void setEntry(long index, long entry) {
    getChunk(index).putLong(getOffset(index), entry);
  }

  private ByteBuffer getChunk(long index) {
    return chunks.get((int) (index / CHUNK_ENTRY_COUNT));
  }

  private static int getOffset(long index) {
    return (int) (index % CHUNK_ENTRY_COUNT) * Long.BYTES;
  }
}
