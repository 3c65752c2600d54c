package dev.weir.storage.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.storage.io.CommitPathVerifier;
import dev.weir.storage.io.DiskFaults;
import dev.weir.storage.io.DurableFiles;
import dev.weir.storage.io.IoExecutor.IoAction;
import dev.weir.storage.io.ReadErrors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files of a store and the spare files that become log segments. Overwriting a spare
 * needs no block allocation, which halves the cost of a commit. Blocking and thread-safe.
 */
public final class SegmentFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

  private static final String EXPIRY_MARKER_EXTENSION = "expired";
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("([0-9]{10})\\.(log|values|runs|" + EXPIRY_MARKER_EXTENSION + ")");
  private static final int SEGMENT_ID_DIGIT_COUNT = 10;
  private static final String SPARE_SUFFIX = ".spare";
  private static final int PREWRITE_BYTES = 1 << 20;
  private static final int READ_BUFFER_BYTES = 64 << 10;
  private static final int CONTROL_SEGMENT_COUNT = 3;
  private static final long REPLAY_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Every release syncs its log in each watermark round, so at least twice in this time. */
  private static final long MAX_LOG_IDLE_MS = 60_000;

  /** Opens files. Tests substitute a disk that fails, fills up or loses unsynced writes. */
  public interface ChannelOpener {
    FileChannel open(Path file, Set<OpenOption> options) throws IOException;

    /** Returns whether a read can succeed without reaching the device. */
    default boolean isBuffered() {
      return false;
    }

    default void syncDirectory(Path directory) throws IOException {
      DurableFiles.syncDirectory(directory);
    }

    default long getFreeBytes(Path directory) {
      return directory.toFile().getUsableSpace();
    }

    default long getCapacityBytes(Path directory) {
      return directory.toFile().getTotalSpace();
    }
  }

  private final Path directory;
  private final ChannelOpener opener;
  private final DiskFaults faults;
  private final Map<Integer, FileChannel> channels = new ConcurrentHashMap<>();
  private final Map<Integer, Long> initialFileBytes = new ConcurrentHashMap<>();
  private final Queue<Path> spareFiles = new ConcurrentLinkedQueue<>();
  private final Queue<ByteBuffer> readBuffers = new ConcurrentLinkedQueue<>();
  private final IntList initialSegmentIds = new IntArrayList();
  private final ReadErrors readErrors;
  private final BadSectors badSectors;
  private final long lastRemovalBoundMs;
  private final Set<Integer> badSectorSegmentIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> skippedAddresses = ConcurrentHashMap.newKeySet();
  private final Set<Integer> expiredSegmentIds = ConcurrentHashMap.newKeySet();
  private final Map<Integer, CommitPathVerifier> createdFiles = new ConcurrentHashMap<>();
  private final ByteBuffer controlBuffer = allocateAligned(Addresses.BLOCK_BYTES);
  private @Nullable ByteBuffer zeros;
  private volatile @Nullable Thread replayThread;

  public SegmentFiles(Path directory, ChannelOpener opener, DiskFaults faults) throws IOException {
    this(directory, opener, faults, /* readErrorTimeoutMs= */ 0);
  }

  public SegmentFiles(
      Path directory, ChannelOpener opener, DiskFaults faults, long readErrorTimeoutMs)
      throws IOException {
    readErrors = new ReadErrors(this::listControlReads, opener.isBuffered());
    badSectors = new BadSectors(readErrorTimeoutMs);
    this.directory = directory;
    this.opener = opener;
    this.faults = faults;
    long directoryModifiedMs = Files.getLastModifiedTime(directory).toMillis();
    long logModifiedMs = 0;
    for (Path file : DurableFiles.listFiles(directory)) {
      String name = file.getFileName().toString();
      Matcher matcher = SEGMENT_NAME.matcher(name);
      if (matcher.matches() && matcher.group(2).equals(EXPIRY_MARKER_EXTENSION)) {
        expiredSegmentIds.add(Integer.parseInt(matcher.group(1)));
        if (Files.size(file) > 0) {
          truncateMarker(file);
        }
      } else if (matcher.matches()) {
        int segmentId = Integer.parseInt(matcher.group(1));
        initialSegmentIds.add(segmentId);
        if (Addresses.isLogSegment(segmentId)) {
          initialFileBytes.put(segmentId, Files.size(file));
          logModifiedMs = Math.max(logModifiedMs, Files.getLastModifiedTime(file).toMillis());
        }
      } else if (name.endsWith(SPARE_SUFFIX)) {
        spareFiles.add(file);
      }
    }
    lastRemovalBoundMs = Math.min(directoryModifiedMs, logModifiedMs + MAX_LOG_IDLE_MS);
  }

  /**
   * Returns a wall time after which no earlier process has removed a segment. A removal modifies
   * the directory, and needs a process that is running.
   */
  public long getLastRemovalBoundMs() {
    return lastRemovalBoundMs;
  }

  static ByteBuffer allocateAligned(int byteCount) {
    return ByteBuffer.allocateDirect(byteCount + Addresses.BLOCK_BYTES - 1)
        .alignedSlice(Addresses.BLOCK_BYTES);
  }

  /** Returns the ids that existed when this object was created, in ascending order. */
  public IntList getInitialSegmentIds() {
    return initialSegmentIds;
  }

  /** Makes reads independent of paths, so that one that is unavailable is not taken for damage. */
  public void openInitialSegments() throws IOException {
    for (int segmentId : initialSegmentIds) {
      channels.put(segmentId, openFile(getPath(segmentId), READ, WRITE));
    }
  }

  public ReadErrors getReadErrors() {
    return readErrors;
  }

  /** Returns whether a read has replaced a block of the segment with zeros. */
  public boolean hasBadSector(int segmentId) {
    return badSectorSegmentIds.contains(segmentId);
  }

  public int getSpareCount() {
    return spareFiles.size();
  }

  /** Returns the file system's free space. */
  public long getFreeBytes() {
    return opener.getFreeBytes(directory);
  }

  /** Leaves a retained segment whole. */
  public void truncateSegment(int segmentId, long fileBytes) throws IOException {
    if (!isRetained(segmentId)) {
      getChannel(segmentId).truncate(fileBytes);
    }
  }

  /** Returns the size of a log segment's file before this process wrote to it. Does not block. */
  public long getInitialFileBytes(int segmentId) {
    return initialFileBytes.getOrDefault(segmentId, 0L);
  }

  public long getFileBytes(int segmentId) throws IOException {
    return Files.size(getPath(segmentId));
  }

  Path getPath(int segmentId) {
    if (Addresses.isRunSegment(segmentId)) {
      return getPath(segmentId, "runs");
    }
    return getPath(segmentId, Addresses.isLogSegment(segmentId) ? "log" : "values");
  }

  private Path getPath(int segmentId, String suffix) {
    String digits = Integer.toString(segmentId);
    return directory.resolve(
        "0".repeat(SEGMENT_ID_DIGIT_COUNT - digits.length()) + digits + "." + suffix);
  }

  private FileChannel openFile(Path file, OpenOption... options) throws IOException {
    return opener.open(file, Set.of(options));
  }

  private FileChannel getChannel(int segmentId) throws IOException {
    FileChannel channel = channels.get(segmentId);
    if (channel != null) {
      return channel;
    }
    Path file = getPath(segmentId);
    FileChannel opened = openFile(file, READ, WRITE);
    channel = channels.putIfAbsent(segmentId, opened);
    if (channel != null) {
      opened.close();
      return channel;
    }
    if (!Files.exists(file)) { // Removed meanwhile: the descriptor would leak.
      closeChannel(segmentId);
    }
    return opened;
  }

  private void closeChannel(int segmentId) throws IOException {
    FileChannel channel = channels.remove(segmentId);
    if (channel != null) {
      channel.close();
    }
  }

  /** Writes and syncs {@code commit}. The first commit of a segment creates its file. */
  void writeCommit(Commit commit) throws IOException {
    writeUnsyncedCommit(commit);
    syncCommits(Addresses.getSegmentId(commit.address()));
  }

  void writeUnsyncedCommit(Commit commit) throws IOException {
    int segmentId = Addresses.getSegmentId(commit.address());
    long position = Addresses.getOffset(commit.address());
    if (position == 0) {
      createSegment(segmentId);
    }
    badSectors.recordWrite(segmentId);
    FileChannel channel = getChannel(segmentId);
    ByteBuffer[] slices = new ByteBuffer[commit.slices().size()];
    for (int i = 0; i < slices.length; i++) {
      slices[i] = commit.slices().get(i).duplicate();
    }
    if (slices.length == 1) {
      writeFully(channel, slices[0], position);
    } else {
      channel.position(position); // One thread writes a segment, and readers pass their position.
      while (slices[slices.length - 1].hasRemaining()) {
        channel.write(slices);
      }
    }
  }

  /** Syncs a segment that this process has created. */
  void syncCommits(int segmentId) throws IOException {
    syncSegment(segmentId);
    Objects.requireNonNull(createdFiles.get(segmentId)).verifyPath();
  }

  /**
   * A failed sync may have dropped the directory entry, and a second sync would not write it. So a
   * retry deletes the file, which holds no durable commit, and creates another.
   */
  private void createSegment(int segmentId) throws IOException {
    removeSegment(segmentId, false);
    Path spare = Addresses.isLogSegment(segmentId) ? spareFiles.poll() : null;
    if (spare == null) {
      Files.createFile(getPath(segmentId));
    } else {
      initialFileBytes.put(segmentId, Files.size(spare));
      Files.move(spare, getPath(segmentId), ATOMIC_MOVE);
    }
    // Without a file system journal, fdatasync of a new file does not cover its directory entry.
    getChannel(segmentId).force(true);
    createdFiles.put(segmentId, new CommitPathVerifier(getPath(segmentId)));
    opener.syncDirectory(directory);
  }

  public void syncSegment(int segmentId) throws IOException {
    faults.awaitSyncDelay();
    getChannel(segmentId).force(false);
  }

  private static void writeFully(FileChannel channel, ByteBuffer source, long position)
      throws IOException {
    while (source.hasRemaining()) {
      position += channel.write(source, position);
    }
  }

  /**
   * Reads at least {@code minBytes} from an aligned address and flips {@code target}. A block that
   * {@link BadSectors} gives up reads as zeros, so its frames fail their checksums like any other
   * corrupt frame.
   */
  void readBlocks(long address, ByteBuffer target, int minBytes) throws IOException {
    if (!tryRead(address, target, minBytes)) {
      int segmentId = Addresses.getSegmentId(address);
      long remainingBytes = getFileBytes(segmentId) - Addresses.getOffset(address);
      int end =
          Addresses.alignUp((int) Math.max(minBytes, Math.min(target.limit(), remainingBytes)));
      for (int offset = 0; offset < end; offset += Addresses.BLOCK_BYTES) {
        ByteBuffer block = target.slice(offset, Addresses.BLOCK_BYTES);
        if (offset < minBytes) {
          readRequiredBlock(address + offset, block);
        } else if (!tryRead(address + offset, block, Addresses.BLOCK_BYTES)) {
          end = offset;
        }
      }
      target.position(end);
    }
    target.flip();
  }

  private void readRequiredBlock(long address, ByteBuffer block) throws IOException {
    int segmentId = Addresses.getSegmentId(address);
    while (!tryRead(address, block, Addresses.BLOCK_BYTES)) {
      badSectors.recordFailure(address);
      boolean isReplay = Thread.currentThread().equals(replayThread);
      var failure =
          new UnreadableBlockException(getPath(segmentId).toString(), Addresses.getOffset(address));
      if (isReplay ? badSectors.hasTimedOut(segmentId) : badSectors.isLost(segmentId)) {
        block.put(0, new byte[Addresses.BLOCK_BYTES]);
        badSectorSegmentIds.add(segmentId);
        if (isReplay) {
          skippedAddresses.add(address);
        }
        return;
      }
      if (!isReplay) {
        throw failure;
      }
      LockSupport.parkNanos(REPLAY_RETRY_NANOS);
    }
  }

  /**
   * Runs {@code replay} on this thread. It cannot ask other nodes, so its reads wait for an
   * unreadable block until the timeout, and then skip it.
   */
  public void runReplay(IoAction replay) throws IOException {
    replayThread = Thread.currentThread();
    try {
      replay.run();
    } finally {
      replayThread = null;
    }
  }

  /** Returns whether {@link #runReplay} has skipped a block of any segment. */
  public boolean hasSkippedBlock() {
    return !skippedAddresses.isEmpty();
  }

  /** Returns the addresses of the blocks that {@link #runReplay} has skipped. */
  public List<Long> listSkippedBlocks() {
    return List.copyOf(skippedAddresses);
  }

  public Path getRetainedDirectory() {
    return directory.resolveSibling("skipped");
  }

  private Path getRetainedPath(int segmentId) {
    return getRetainedDirectory().resolve(getPath(segmentId).getFileName());
  }

  /**
   * Creates a hard link of the segment in {@link #getRetainedDirectory}, which the caller syncs.
   * While it exists, the segment's file is neither recycled nor truncated.
   */
  public void retainSegment(int segmentId) throws IOException {
    DurableFiles.createDirectories(getRetainedDirectory());
    if (!isRetained(segmentId)) {
      Files.createLink(getRetainedPath(segmentId), getPath(segmentId));
    }
  }

  private boolean isRetained(int segmentId) {
    return Files.exists(getRetainedPath(segmentId));
  }

  /** A replay of the returned files skips an unreadable block without a timeout. */
  public SegmentFiles openRetainedSegments() throws IOException {
    return new SegmentFiles(getRetainedDirectory(), opener, faults);
  }

  public void deleteRetainedSegment(int segmentId) throws IOException {
    Files.deleteIfExists(getRetainedPath(segmentId));
  }

  public BadSectors getBadSectors() {
    return badSectors;
  }

  /** Reads each block of {@link BadSectors} once, and forgets those that are readable or gone. */
  public void retryBadSectors() {
    for (long address : badSectors.listAddresses()) {
      int segmentId = Addresses.getSegmentId(address);
      try {
        if (!readErrors.tryReadOnce(
            getPath(segmentId),
            Addresses.getOffset(address),
            createRead(address, controlBuffer.duplicate(), Addresses.BLOCK_BYTES))) {
          continue;
        }
      } catch (IOException e) {
        LOG.debug("segmentId={} was removed or truncated", segmentId, e);
      }
      badSectors.forgetSegment(segmentId);
    }
  }

  /** A failed read can take seconds, so one that is known to fail is not repeated at once. */
  private boolean tryRead(long address, ByteBuffer target, int minBytes) throws IOException {
    int segmentId = Addresses.getSegmentId(address);
    Path file = getPath(segmentId);
    IoAction read = createRead(address, target, minBytes);
    boolean isKnownToFail =
        badSectors.isTracked(segmentId)
            && !badSectors.isLost(segmentId)
            && !Thread.currentThread().equals(replayThread);
    return isKnownToFail
        ? readErrors.tryReadOnce(file, Addresses.getOffset(address), read)
        : readErrors.tryRead(file, Addresses.getOffset(address), read);
  }

  private IoAction createRead(long address, ByteBuffer target, int minBytes) throws IOException {
    int segmentId = Addresses.getSegmentId(address);
    long offset = Addresses.getOffset(address);
    FileChannel channel = getChannel(segmentId);
    return () -> {
      target.position(0);
      while (target.position() < minBytes) {
        if (target.position() % Addresses.BLOCK_BYTES != 0
            || channel.read(target, offset + target.position()) < 0) {
          throw new EOFException(
              "segment is truncated: file=%s, offset=%d".formatted(getPath(segmentId), offset));
        }
      }
    };
  }

  /** Returns reads of the first and last blocks of a few open segments. */
  private List<BooleanSupplier> listControlReads() {
    return listControlSegmentIds().stream()
        .flatMap(
            segmentId ->
                Stream.<BooleanSupplier>of(
                    () -> isBlockReadable(segmentId, false),
                    () -> isBlockReadable(segmentId, true)))
        .toList();
  }

  private List<Integer> listControlSegmentIds() {
    return channels.keySet().stream()
        .sorted(Comparator.reverseOrder())
        .limit(CONTROL_SEGMENT_COUNT)
        .toList();
  }

  /** Reads the first block of a few open segments, and discards it. */
  public void readFirstBlocks() throws IOException {
    for (int segmentId : listControlSegmentIds()) {
      try {
        getChannel(segmentId).read(controlBuffer.duplicate(), 0);
      } catch (IOException e) {
        if (channels.containsKey(segmentId)) { // Otherwise it was removed meanwhile.
          throw e;
        }
      }
    }
  }

  private boolean isBlockReadable(int segmentId, boolean isLastBlock) {
    try {
      int offset =
          isLastBlock ? Addresses.alignDown((int) Math.max(0, getFileBytes(segmentId) - 1)) : 0;
      return isBlockReadable(Addresses.of(segmentId, offset));
    } catch (IOException e) {
      return false;
    }
  }

  /** Reads the block once, and reports no error. */
  public boolean isBlockReadable(long address) {
    try {
      // Nothing reads the buffer's content, so threads may share it.
      return getChannel(Addresses.getSegmentId(address))
              .read(controlBuffer.duplicate(), Addresses.getOffset(address))
          > 0;
    } catch (IOException e) {
      return false;
    }
  }

  /** Reads {@code length} bytes at any address into the start of {@code target}. */
  public void readBytes(long address, byte[] target, int length) throws IOException {
    readBytes(address, target, length, length);
  }

  /** Reads {@code maxBytes}, or at least {@code minBytes} at the file's end. Returns the count. */
  public int readBytes(long address, byte[] target, int minBytes, int maxBytes) throws IOException {
    ByteBuffer pooled = readBuffers.poll();
    ByteBuffer buffer = pooled != null ? pooled : allocateAligned(READ_BUFFER_BYTES);
    try {
      int copied = 0;
      while (copied < minBytes) {
        int skipped = Addresses.getOffset(address + copied) % Addresses.BLOCK_BYTES;
        int count = Math.min(maxBytes - copied, READ_BUFFER_BYTES - skipped);
        buffer.clear().limit(Addresses.alignUp(skipped + count));
        readBlocks(
            address + copied - skipped, buffer, skipped + Math.min(count, minBytes - copied));
        count = Math.min(count, buffer.limit() - skipped);
        buffer.get(skipped, target, copied, count);
        copied += count;
      }
      return copied;
    } finally {
      readBuffers.add(buffer);
    }
  }

  /** Creates a zero-filled spare, with a sync after each MiB so that commits never queue long. */
  public synchronized void prewriteSpare(int segmentBytes, BooleanSupplier isCancelled)
      throws IOException {
    Path file = createSparePath();
    if (zeros == null) {
      zeros = allocateAligned(Math.min(PREWRITE_BYTES, segmentBytes));
    }
    try (FileChannel channel = openFile(file, CREATE, WRITE)) {
      for (int position = 0;
          position < segmentBytes && !isCancelled.getAsBoolean();
          position += zeros.capacity()) {
        writeFully(channel, zeros.clear(), position);
        faults.awaitSyncDelay();
        channel.force(false);
      }
    } catch (IOException e) {
      Files.deleteIfExists(file);
      throw e;
    }
    spareFiles.add(file);
  }

  public void deleteSpares() throws IOException {
    for (Path spare; (spare = spareFiles.poll()) != null; ) {
      Files.deleteIfExists(spare);
    }
  }

  private Path createSparePath() {
    return directory.resolve(UUID.randomUUID() + SPARE_SUFFIX);
  }

  /** Returns whether the segment was removed by {@link #removeExpiredSegment}, and is not lost. */
  public boolean hasExpiryMarker(int segmentId) {
    return expiredSegmentIds.contains(segmentId);
  }

  /** As {@link #removeSegment}, but the segment's bytes stay until its expiry marker is durable. */
  public void removeExpiredSegment(int segmentId, boolean shouldRecycle) throws IOException {
    Path marker = getPath(segmentId, EXPIRY_MARKER_EXTENSION);
    if (shouldRecycle || isRetained(segmentId) || Files.notExists(getPath(segmentId))) {
      Files.write(marker, new byte[0], CREATE);
    } else {
      Files.move(getPath(segmentId), marker, ATOMIC_MOVE); // A full disk may have no free inode.
    }
    truncateMarker(marker);
    removeSegment(segmentId, shouldRecycle);
    expiredSegmentIds.add(segmentId);
  }

  /** Without the sync, a power loss could leave an empty file with the segment's name. */
  private void truncateMarker(Path marker) throws IOException {
    opener.syncDirectory(directory);
    Files.write(marker, new byte[0]);
  }

  /** Deletes the expiry markers of all other segments than {@code segmentIds}. */
  public void retainExpiryMarkers(Set<Integer> segmentIds) throws IOException {
    for (int segmentId : Set.copyOf(expiredSegmentIds)) {
      if (!segmentIds.contains(segmentId)) {
        Files.deleteIfExists(getPath(segmentId, EXPIRY_MARKER_EXTENSION));
        expiredSegmentIds.remove(segmentId);
      }
    }
  }

  /** Deletes the segment, or keeps it as a spare if {@code shouldRecycle}. */
  public void removeSegment(int segmentId, boolean shouldRecycle) throws IOException {
    Path file = getPath(segmentId);
    initialFileBytes.remove(segmentId);
    createdFiles.remove(segmentId);
    boolean hasBadSector = badSectorSegmentIds.remove(segmentId) || badSectors.isTracked(segmentId);
    badSectors.removeSegment(segmentId);
    if (shouldRecycle && !hasBadSector && !isRetained(segmentId) && Files.exists(file)) {
      spareFiles.add(Files.move(file, createSparePath(), ATOMIC_MOVE));
    } else {
      Files.deleteIfExists(file);
    }
    closeChannel(segmentId);
  }

  @Override
  public void close() throws IOException {
    for (int segmentId : channels.keySet()) {
      closeChannel(segmentId);
    }
  }
}
