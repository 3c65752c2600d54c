package dev.weir.storage;

import dev.weir.storage.io.DurableFiles;
import dev.weir.storage.log.SegmentFiles.ChannelOpener;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Segment files on a disk that can fail. A power loss or a failed sync restores the old content of
 * a random subset of the unsynced sectors.
 */
public final class FaultyDisk implements ChannelOpener {
  private static final int SECTOR_BYTES = 512;

  private record UnsyncedWrite(FaultyChannel channel, long position, byte[] oldBytes) {}

  public final CompletableFuture<Void> powerLoss = new CompletableFuture<>();
  public volatile boolean isFull;
  public volatile boolean isSyncFailing;
  volatile boolean isReadFailing;

  /** Runs before each read, and returns whether it fails. */
  volatile BooleanSupplier readFault = () -> false;

  volatile boolean isBuffered;
  final AtomicLong readBytes = new AtomicLong();
  volatile boolean isDirectorySyncFailing;
  final AtomicLong failedDirectorySyncCount = new AtomicLong();

  /** The offset of a sector in each file that no read can pass. */
  public final Map<Path, Integer> badSectorOffsets = new ConcurrentHashMap<>();

  /** The length of the unreadable range at each of {@link #badSectorOffsets}. */
  volatile int badByteCount = 1;

  private final Set<Path> syncedEntries = new HashSet<>();

  /** For each entry that a failed directory sync dropped, a hard link that identifies its file. */
  private final Map<Path, Path> droppedEntries = new HashMap<>();

  private final BoundedVolume volume;
  private final Random random;
  private final List<UnsyncedWrite> unsyncedWrites = new ArrayList<>();
  private int syncsUntilPowerLoss = Integer.MAX_VALUE;

  FaultyDisk(long seed) {
    this(seed, null);
  }

  /** A null {@code volume} stands for the whole file system. */
  FaultyDisk(long seed, BoundedVolume volume) {
    this.volume = volume;
    random = new Random(seed);
  }

  /** Cuts the power in place of the {@code syncCount}th sync from now. */
  public synchronized void schedulePowerLoss(int syncCount) {
    syncsUntilPowerLoss = syncCount;
  }

  public synchronized void cutPower() throws IOException {
    for (UnsyncedWrite write : unsyncedWrites) {
      tearWrite(write);
    }
    unsyncedWrites.clear();
    for (Map.Entry<Path, Path> entry : droppedEntries.entrySet()) {
      if (Files.exists(entry.getKey()) && Files.isSameFile(entry.getKey(), entry.getValue())) {
        Files.delete(entry.getKey());
      }
    }
    powerLoss.complete(null);
  }

  private void tearWrite(UnsyncedWrite write) throws IOException {
    if (!Files.exists(write.channel().file)) {
      return;
    }
    double lossProbability = new double[] {0, 0.05, 0.5, 1}[random.nextInt(4)];
    try (var file = new RandomAccessFile(write.channel().file.toFile(), "rw")) {
      for (int offset = 0; offset < write.oldBytes().length; offset += SECTOR_BYTES) {
        if (random.nextDouble() < lossProbability && write.position() + offset < file.length()) {
          file.seek(write.position() + offset);
          file.write(write.oldBytes(), offset, SECTOR_BYTES);
        }
      }
    }
  }

  private void checkPower() throws IOException {
    if (powerLoss.isDone()) {
      throw new IOException("injected power loss");
    }
  }

  private synchronized int writeBytes(FaultyChannel channel, ByteBuffer source, long position)
      throws IOException {
    checkPower();
    long growthBytes = position + source.remaining() - channel.delegate.size();
    if (isFull || (volume != null && growthBytes > volume.getFreeBytes())) {
      throw new IOException("No space left on device");
    }
    ByteBuffer oldBytes = ByteBuffer.allocate(source.remaining());
    channel.delegate.read(oldBytes, position);
    unsyncedWrites.add(new UnsyncedWrite(channel, position, oldBytes.array()));
    return channel.delegate.write(source, position);
  }

  private synchronized void syncChannel(FaultyChannel channel) throws IOException {
    if (--syncsUntilPowerLoss == 0) {
      cutPower();
    }
    checkPower();
    List<UnsyncedWrite> writes =
        unsyncedWrites.stream().filter(write -> write.channel().file.equals(channel.file)).toList();
    unsyncedWrites.removeAll(writes);
    if (isSyncFailing) { // As on Linux, the next sync knows nothing of these writes.
      for (UnsyncedWrite write : writes) {
        channel.delegate.write(ByteBuffer.wrap(write.oldBytes()), write.position());
      }
      throw new IOException("Input/output error");
    }
  }

  @Override
  public FileChannel open(Path file, Set<OpenOption> options) throws IOException {
    var readableOptions = new HashSet<>(options);
    readableOptions.add(StandardOpenOption.READ);
    return new FaultyChannel(file, FileChannel.open(file, readableOptions));
  }

  @Override
  public boolean isBuffered() {
    return isBuffered;
  }

  @Override
  public long getFreeBytes(Path directory) {
    return volume == null ? ChannelOpener.super.getFreeBytes(directory) : volume.getFreeBytes();
  }

  @Override
  public long getCapacityBytes(Path directory) {
    return volume == null ? ChannelOpener.super.getCapacityBytes(directory) : volume.capacityBytes;
  }

  /** As on Linux, a sync after a failed one does not write the same entries again. */
  @Override
  public synchronized void syncDirectory(Path directory) throws IOException {
    checkPower();
    if (!isDirectorySyncFailing) {
      syncedEntries.addAll(DurableFiles.listFiles(directory));
      return;
    }
    failedDirectorySyncCount.incrementAndGet();
    for (Path file : DurableFiles.listFiles(directory)) {
      if (!syncedEntries.contains(file)) {
        droppedEntries.put(
            file, Files.createLink(directory.resolveSibling("link-" + random.nextLong()), file));
      }
    }
    throw new IOException("Input/output error");
  }

  private final class FaultyChannel extends FileChannel {
    final Path file;
    final FileChannel delegate;
    long position;

    FaultyChannel(Path file, FileChannel delegate) {
      this.file = file;
      this.delegate = delegate;
    }

    @Override
    public int read(ByteBuffer target, long readPosition) throws IOException {
      Integer badOffset = badSectorOffsets.get(file);
      if (isReadFailing
          || readFault.getAsBoolean()
          || (badOffset != null
              && badOffset + badByteCount > readPosition
              && badOffset < readPosition + target.remaining())) {
        throw new IOException("Input/output error");
      }
      int byteCount = delegate.read(target, readPosition);
      readBytes.addAndGet(Math.max(0, byteCount));
      return byteCount;
    }

    @Override
    public int write(ByteBuffer source, long writePosition) throws IOException {
      return writeBytes(this, source, writePosition);
    }

    /** Writes one buffer per call, as a short write may. */
    @Override
    public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
      while (!sources[offset].hasRemaining()) {
        offset++;
      }
      int count = writeBytes(this, sources[offset], position);
      position += count;
      return count;
    }

    @Override
    public FileChannel position(long newPosition) {
      position = newPosition;
      return this;
    }

    @Override
    public void force(boolean includesMetadata) throws IOException {
      syncChannel(this);
    }

    @Override
    protected void implCloseChannel() throws IOException {
      delegate.close();
    }

    @Override
    public int read(ByteBuffer target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int write(ByteBuffer source) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long position() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long size() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
      delegate.truncate(size);
      return this;
    }

    @Override
    public long transferTo(long start, long count, WritableByteChannel target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long start, long count) {
      throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long start, long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long start, long size, boolean shared) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long start, long size, boolean shared) {
      throw new UnsupportedOperationException();
    }
  }
}
