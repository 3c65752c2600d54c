package dev.weir.core.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.core.codec.Codec;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.BlobStore;
import dev.weir.core.version.Key;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Saves the receipts around each peer's silence, so that they outlast a restart or a jump.
 *
 * <p>Invariant: a batch is served only while it is <i>verified</i>: monotonic clocks connect the
 * stamp clock that received it with the present one. Either this host's does, or that of a peer
 * which was sampled while the batch was verified, and has not jumped since.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ReceiptArchive {
  /**
   * Describes one blob of {@link SavedReceipts}.
   *
   * @param silentPeers the silent peers that have not been sampled since {@code createdMs}
   * @param returnMs when the latest of the others was sampled
   * @param sampleStampsMs the stamp of a sample of each peer, from while the batch was verified
   */
  record Batch(
      long contentHash,
      long createdMs,
      Set<NodeId> silentPeers,
      long returnMs,
      Map<String, Long> sampleStampsMs) {}

  /** {@code offsetMs} is the stamp clock minus the monotonic clock that the two ids name. */
  record Index(
      long lineageId,
      long monotonicClockId,
      long offsetMs,
      Map<Integer, Batch> batchesBySlot,
      Set<Integer> verifiedSlots) {}

  private static final Codec<Index> INDEX_CODEC = Codec.json(Index.class);
  private static final String INDEX_BLOB_NAME = "receipts";
  private static final int SLOT_COUNT = 32;

  /** A batch ends with the segment that reaches this count, which is 400 KB. */
  private static final int BATCH_WRITE_COUNT = 25_000;

  private final EventLoop loop;
  private final BlobStore blobs;
  private final StampClock stamps;
  private final long lineageId;
  private final Map<Integer, Batch> batchesBySlot = new TreeMap<>();
  private final Set<Integer> verifiedSlots = new TreeSet<>();

  /** The start or jump of the clock for which {@link #verifiedSlots} holds. */
  private long continuousSinceMs;

  /** The end of the last saved segment of the log. */
  private long savedUntilMs;

  /** One write at a time leaves a thread of the blob store to the saves that requests wait for. */
  private CompletableFuture<?> lastSave = CompletableFuture.completedFuture(null);

  private boolean isIndexOutdated;

  public ReceiptArchive(EventLoop loop, BlobStore blobs, StampClock stamps, long lineageId) {
    this.loop = loop;
    this.blobs = blobs;
    this.stamps = stamps;
    this.lineageId = lineageId;
    continuousSinceMs = stamps.getHiddenPauses().getContinuousSinceMs();
    byte[] bytes = blobs.get(INDEX_BLOB_NAME);
    if (bytes != null) {
      Index index = INDEX_CODEC.fromBytes(bytes);
      batchesBySlot.putAll(index.batchesBySlot);
      if (index.lineageId == lineageId
          && index.monotonicClockId == loop.getMonotonicClockId()
          && Math.abs(index.offsetMs - computeOffsetMs()) <= LagTracker.TOLERANCE_MS) {
        verifiedSlots.addAll(index.verifiedSlots);
      }
    }
  }

  private long computeOffsetMs() {
    return stamps.getMillis() - NANOSECONDS.toMillis(loop.getNanos());
  }

  private void detectJump() {
    long sinceMs = stamps.getHiddenPauses().getContinuousSinceMs();
    if (sinceMs != continuousSinceMs) {
      continuousSinceMs = sinceMs;
      isIndexOutdated |= !verifiedSlots.isEmpty();
      verifiedSlots.clear();
    }
  }

  /** Saves what has changed, unless the previous save is still in flight. */
  public void saveChanges() {
    detectJump();
    if (!lastSave.isDone()) {
      return;
    }
    long nowMs = stamps.getMillis();
    for (Map.Entry<Integer, Batch> entry : new TreeMap<>(batchesBySlot).entrySet()) {
      if (getExpiryMs(entry.getValue()) < nowMs) {
        int slot = entry.getKey();
        batchesBySlot.remove(slot);
        verifiedSlots.remove(slot);
        saveBlob(getBlobName(slot), new byte[0]);
        isIndexOutdated = true;
      }
    }
    saveNewReceipts(nowMs);
    if (isIndexOutdated) {
      isIndexOutdated = false;
      var index =
          new Index(
              lineageId,
              loop.getMonotonicClockId(),
              computeOffsetMs(),
              batchesBySlot,
              verifiedSlots);
      saveBlob(INDEX_BLOB_NAME, INDEX_CODEC.toBytes(index));
    }
  }

  private static long getExpiryMs(Batch batch) {
    return batch.silentPeers.isEmpty()
        ? batch.returnMs + ReceiptLog.SILENCE_RETENTION_MS
        : Long.MAX_VALUE;
  }

  /** Saves when a silence is detected, and when the log has all the writes around it. */
  private void saveNewReceipts(long nowMs) {
    ReceiptLog log = stamps.getHiddenPauses().getLog();
    long endMs = log.getClosedUntilMs();
    Set<NodeId> silentPeers = new TreeSet<>();
    boolean isDue = false;
    for (Map.Entry<NodeId, StampNonce> entry : log.getLastNonces().entrySet()) {
      long detectionMs = entry.getValue().stampMs() + LagTracker.TOLERANCE_MS;
      long windowEndMs = entry.getValue().stampMs() + StampClock.FLOOR_LAG_MS;
      if (detectionMs < endMs && savedUntilMs <= windowEndMs) {
        silentPeers.add(entry.getKey());
        isDue |= savedUntilMs <= detectionMs || windowEndMs < endMs;
      }
    }
    if (!isDue) {
      return;
    }
    // A batch for another peer can have the first part of this window.
    for (Batch batch : batchesBySlot.values()) {
      if (batch.createdMs > nowMs - 2 * StampClock.FLOOR_LAG_MS) {
        isIndexOutdated |= batch.silentPeers.addAll(silentPeers);
      }
    }
    List<ReceiptLog.Segment> segments = log.listClosedSegments(savedUntilMs, BATCH_WRITE_COUNT);
    savedUntilMs = segments.isEmpty() ? endMs : segments.get(segments.size() - 1).getEndMs();
    if (!segments.isEmpty()) {
      byte[] content = SavedReceipts.encodeBatch(log.getLastNonces().values(), segments);
      int slot = selectSlot();
      long hash = Key.HASHER.hashBytesToLong(content);
      batchesBySlot.put(
          slot, new Batch(hash, nowMs, silentPeers, /* returnMs= */ 0, new TreeMap<>()));
      verifiedSlots.add(slot);
      saveBlob(getBlobName(slot), content);
      isIndexOutdated = true;
    }
  }

  /** Returns a free slot, or else that of the batch which expires first or is oldest. */
  private int selectSlot() {
    Comparator<Batch> order =
        Comparator.comparingLong(ReceiptArchive::getExpiryMs).thenComparingLong(Batch::createdMs);
    return IntStream.range(0, SLOT_COUNT)
        .boxed()
        .min(Comparator.comparing(batchesBySlot::get, Comparator.nullsFirst(order)))
        .orElseThrow();
  }

  private static String getBlobName(int slot) {
    return INDEX_BLOB_NAME + "-" + slot;
  }

  /** The blob store reports a failure. A lost batch can only prolong values. */
  private void saveBlob(String name, byte[] content) {
    lastSave =
        lastSave.thenCompose(
            unused -> Futures.toOptional(loop, blobs.put(name, content).thenApply(saved -> true)));
  }

  /**
   * Records a timely sample of {@code peer}, whose {@code state} this node has adopted.
   *
   * @param peerSinceMs the clock of {@code peer} after its last start or jump; 0 if unknown
   */
  public void recordSample(NodeId peer, StampState state, long requestStampMs, long peerSinceMs) {
    detectJump();
    if (stamps.getMillis() - state.stampMs() > LagTracker.TOLERANCE_MS) {
      return;
    }
    for (Map.Entry<Integer, Batch> entry : batchesBySlot.entrySet()) {
      Batch batch = entry.getValue();
      long sampleMs = batch.sampleStampsMs.getOrDefault(peer.name(), 0L);
      if (peerSinceMs != 0 && peerSinceMs <= sampleMs) {
        isIndexOutdated |= verifiedSlots.add(entry.getKey());
      }
      if (requestStampMs <= Math.max(batch.createdMs, continuousSinceMs)) {
        continue;
      }
      if (verifiedSlots.contains(entry.getKey()) && peerSinceMs > sampleMs) {
        batch.sampleStampsMs.put(peer.name(), requestStampMs);
        isIndexOutdated = true;
      }
      if (batch.silentPeers.remove(peer)) {
        entry.setValue(
            new Batch(
                batch.contentHash,
                batch.createdMs,
                batch.silentPeers,
                requestStampMs,
                batch.sampleStampsMs));
        isIndexOutdated = true;
      }
    }
  }

  /** Returns the receipts in memory, and those of the verified batches. */
  public Receipts listReceipts(List<Receipts.Filter> filters) {
    detectJump();
    Receipts recent = stamps.getHiddenPauses().listReceipts(filters);
    Set<Integer> tags =
        filters.stream().map(Receipts.Filter::timelineTag).collect(Collectors.toSet());
    Set<Long> nonces = new LinkedHashSet<>(recent.nonces());
    Set<Receipts.Write> writes = new LinkedHashSet<>(recent.writes());
    batchesBySlot.forEach(
        (slot, batch) -> {
          byte[] content = blobs.get(getBlobName(slot));
          // A crash can leave a slot with other content than the index describes.
          if (verifiedSlots.contains(slot)
              && content != null
              && Key.HASHER.hashBytesToLong(content) == batch.contentHash) {
            SavedReceipts.decodeBatch(content, tags, nonces, writes);
          }
        });
    boolean isFinal = recent.isFinal() && verifiedSlots.size() == batchesBySlot.size();
    return new Receipts(continuousSinceMs, isFinal, List.copyOf(nonces), List.copyOf(writes));
  }
}
