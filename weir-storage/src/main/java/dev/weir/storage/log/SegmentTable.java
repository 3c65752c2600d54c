package dev.weir.storage.log;

import dev.weir.core.store.ExpiryRange;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.version.Version;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts, per segment, the bytes that the index refers to. Invariant: a location in the index is
 * counted here, unless its segment was removed because every value in it had expired. Event loop
 * only.
 */
public final class SegmentTable {
  /**
   * A snapshot of one segment.
   *
   * @param fileBytes the length of its complete commits; a recycled file can be longer
   * @param expiry covers every value that was ever live in it
   */
  public record Segment(int id, long fileBytes, long liveBytes, ExpiryRange expiry) {
    public boolean hasExpired(ExpiryTime time) {
      return time.hasExpired(expiry);
    }
  }

  /** Bounds the memory of {@link LiveFrames} to about 12 MiB with the default segment size. */
  private static final int MAX_TRACKED_SEGMENT_COUNT = 128;

  private static final class Usage {
    long fileBytes;
    long liveBytes;
    ExpiryRange expiry = ExpiryRange.EMPTY;
    boolean isOpen;
    int pinCount;

    /** The last log commit whose deltas may have their values in this value segment. */
    long lastLogSequence = -1;

    @Nullable LiveFrames liveFrames;
  }

  private final int segmentBytes;
  private final Int2ObjectMap<Usage> usages = new Int2ObjectLinkedOpenHashMap<>();
  private final ArrayDeque<Usage> trackedUsages = new ArrayDeque<>();
  private long totalFileBytes;

  public SegmentTable(int segmentBytes) {
    this.segmentBytes = segmentBytes;
  }

  /** Returns the size at which a segment is closed. */
  public int getSegmentBytes() {
    return segmentBytes;
  }

  /** Adds a closed segment. */
  public void addSegment(Segment segment) {
    var usage = new Usage();
    usage.liveBytes = segment.liveBytes();
    usage.expiry = segment.expiry();
    usages.put(segment.id(), usage);
    setFileBytes(segment.id(), segment.fileBytes());
  }

  /** Adds a closed segment, or raises its length and widens its expiry. */
  public void extendSegment(Segment segment) {
    Usage usage = usages.computeIfAbsent(segment.id(), unused -> new Usage());
    usage.expiry = usage.expiry.merge(segment.expiry());
    setFileBytes(segment.id(), Math.max(usage.fileBytes, segment.fileBytes()));
  }

  void openSegment(int segmentId) {
    addSegment(new Segment(segmentId, 0, 0, ExpiryRange.EMPTY));
    Usage usage = usages.get(segmentId);
    usage.isOpen = true;
    usage.liveFrames = new LiveFrames();
    trackedUsages.add(usage);
    if (trackedUsages.size() > MAX_TRACKED_SEGMENT_COUNT) {
      trackedUsages.remove().liveFrames = null;
    }
  }

  void closeSegment(int segmentId) {
    usages.get(segmentId).isOpen = false;
  }

  /** Keeps a segment that holds values which the index does not count yet. */
  public void pinSegment(int segmentId) {
    usages.get(segmentId).pinCount++;
  }

  public void unpinSegment(int segmentId) {
    usages.get(segmentId).pinCount--;
  }

  /** Keeps a value segment for as long as a replay includes the commit {@code logSequence}. */
  public void recordLogReference(int segmentId, long logSequence) {
    usages.get(segmentId).lastLogSequence = logSequence;
  }

  public void setFileBytes(int segmentId, long fileBytes) {
    Usage usage = usages.get(segmentId);
    totalFileBytes += fileBytes - usage.fileBytes;
    usage.fileBytes = fileBytes;
  }

  public void removeSegment(int segmentId) {
    totalFileBytes -= getFileBytes(segmentId);
    trackedUsages.remove(usages.remove(segmentId));
  }

  public boolean hasSegment(int segmentId) {
    return usages.containsKey(segmentId);
  }

  public void addValue(Version version, int frameBytes) {
    long address = version.location();
    Usage usage = usages.get(Addresses.getSegmentId(address));
    usage.liveBytes += frameBytes;
    if (usage.liveFrames != null) {
      usage.liveFrames.addFrame(Addresses.getOffset(address));
    }
    usage.expiry = usage.expiry.merge(ExpiryRange.of(version, ExpiryRange.NO_UPTIME));
  }

  /** Keeps a segment until {@code version}, whose value it holds, expires. It may be removed. */
  public void extendExpiry(int segmentId, Version version) {
    Usage usage = usages.get(segmentId);
    if (usage != null) {
      usage.expiry = usage.expiry.merge(ExpiryRange.of(version, ExpiryRange.NO_UPTIME));
    }
  }

  /** Starts the ages of the values that have been added since the previous call. */
  public void markStoredBefore(ExpiryTime time) {
    for (Usage usage : usages.values()) {
      usage.expiry = usage.expiry.markStoredBefore(time);
    }
  }

  /** Returns the {@link ExpiryRange#storedUptimeMs} of a segment. */
  public long getStoredUptimeMs(int segmentId) {
    Usage usage = usages.get(segmentId);
    return usage == null ? ExpiryRange.NO_UPTIME : usage.expiry.storedUptimeMs();
  }

  /** Counts bytes whose frames are not tracked. It ignores a removed segment. */
  public void addLiveBytes(int segmentId, long byteCount) {
    Usage usage = usages.get(segmentId);
    if (usage != null && (usage.liveBytes += byteCount) < 0) {
      throw new IllegalStateException("negative live bytes: segmentId=" + segmentId);
    }
  }

  /** Returns {@link ExpiryRange#EMPTY} for a removed segment. */
  public ExpiryRange getExpiry(int segmentId) {
    Usage usage = usages.get(segmentId);
    return usage == null ? ExpiryRange.EMPTY : usage.expiry;
  }

  public void removeValue(long address, int frameBytes) {
    addLiveBytes(Addresses.getSegmentId(address), -frameBytes);
    Usage usage = usages.get(Addresses.getSegmentId(address));
    if (usage != null && usage.liveFrames != null) {
      usage.liveFrames.removeFrame(Addresses.getOffset(address));
    }
  }

  /**
   * Spares the cleaner the read of the frames that start in {@code granules}, which has a bit for
   * each {@link LiveFrames#GRANULE_BYTES}. It does not change the live bytes.
   */
  public void markFramesDead(int segmentId, BitSet granules) {
    Usage usage = usages.get(segmentId);
    if (usage != null && usage.liveFrames != null) {
      usage.liveFrames.removeFrames(granules);
    }
  }

  /** Returns a snapshot, which any thread may read, or null if the segment is not tracked. */
  public @Nullable LiveFrames copyLiveFrames(int segmentId) {
    Usage usage = usages.get(segmentId);
    return usage == null || usage.liveFrames == null ? null : usage.liveFrames.copy();
  }

  /** Returns 0 for a removed segment. */
  public long getLiveBytes(int segmentId) {
    Usage usage = usages.get(segmentId);
    return usage == null ? 0 : usage.liveBytes;
  }

  /** Returns 0 for a removed segment. */
  public long getFileBytes(int segmentId) {
    Usage usage = usages.get(segmentId);
    return usage == null ? 0 : usage.fileBytes;
  }

  public long getTotalFileBytes() {
    return totalFileBytes;
  }

  public List<Segment> listSegments() {
    var segments = new ArrayList<Segment>(usages.size());
    for (Int2ObjectMap.Entry<Usage> entry : usages.int2ObjectEntrySet()) {
      Usage usage = entry.getValue();
      segments.add(new Segment(entry.getIntKey(), usage.fileBytes, usage.liveBytes, usage.expiry));
    }
    return segments;
  }

  /** Returns the closed segments that a replay from {@code replayStart} does not need. */
  public List<Segment> listReclaimable(ReplayPosition replayStart) {
    List<Segment> segments = listSegments();
    segments.removeIf(
        segment -> {
          Usage usage = usages.get(segment.id());
          return usage.isOpen
              || usage.pinCount > 0
              || usage.lastLogSequence >= replayStart.sequence()
              || replayStart.isReplayed(segment.id());
        });
    return segments;
  }
}
