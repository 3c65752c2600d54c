package dev.weir.core.cluster.metadata;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.context.NodeContext;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.ViewCodec;
import dev.weir.core.runtime.Futures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds this node's newest view and its recent deltas, and persists them as a snapshot blob plus a
 * blob of the deltas since.
 *
 * <p>Invariant: both views only move forward, and a restart recovers at least the durable one.
 */
public final class ViewStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewStore.class);
  private static final String SNAPSHOT_BLOB = "ring-snapshot";
  private static final String DELTAS_BLOB = "ring-deltas";
  private static final int MAX_HISTORY_COUNT = 256;
  private static final int MIN_COMPACTION_BYTES = 128 * 1024;
  private static final long PERSIST_RETRY_MS = 1_000;

  public static final Codec<List<byte[]>> UPDATES_CODEC =
      Codec.listOf(Codec.of((bytes, output) -> Wire.writeBytes(output, bytes), Wire::readBytes));

  private final NodeContext context;

  /** Random, so that the replicas of a partition do not all encode a snapshot at one epoch. */
  private final int compactionBytes;

  private final List<Runnable> listeners = new ArrayList<>();

  /** The deltas of consecutive epochs that end at the newest view. */
  private final Deque<byte[]> history = new ArrayDeque<>();

  private final List<byte[]> uncompactedDeltas = new ArrayList<>();
  private @Nullable ClusterView view;
  private @Nullable ClusterView durableView;
  private byte @Nullable [] cachedSnapshot;
  private boolean needsSnapshot = true;
  private boolean persisting;

  /**
   * Whether this process has seen that its name was no member's, so its empty disk lost nothing.
   */
  public boolean isNewMember;

  /** Whether an operator has made this process the member, and the ring has yet to record that. */
  public boolean isAppointed;

  /** Loads the stored view. Throws {@link IllegalArgumentException} if it is another node's. */
  public ViewStore(NodeContext context) {
    this.context = context;
    this.compactionBytes =
        context.loop().getRandom().nextInt(MIN_COMPACTION_BYTES, 2 * MIN_COMPACTION_BYTES);
    byte[] snapshotBlob = context.blobs().get(SNAPSHOT_BLOB);
    if (snapshotBlob == null) {
      return;
    }
    ByteBuf input = Wire.wrapBytes(snapshotBlob);
    String ownerName = Wire.readString(input);
    if (!ownerName.equals(context.selfId().name())) {
      throw new IllegalArgumentException(
          "the data directory belongs to node %s, but this node is named %s"
              .formatted(ownerName, context.selfId()));
    }
    recordUpdate(Wire.readBytes(input));
    needsSnapshot = false;
    byte[] deltasBlob = context.blobs().get(DELTAS_BLOB);
    if (deltasBlob != null) {
      UPDATES_CODEC.fromBytes(deltasBlob).forEach(this::recordUpdate);
    }
    durableView = view;
  }

  public @Nullable ClusterView getView() {
    return view;
  }

  public @Nullable ClusterView getDurableView() {
    return durableView;
  }

  /** Returns 0 while there is no view. */
  public long getEpoch() {
    return view == null ? 0 : view.getEpoch();
  }

  public long getDurableEpoch() {
    return durableView == null ? 0 : durableView.getEpoch();
  }

  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Applies those of {@code updates}, all committed, that lead to a newer view. */
  public void applyUpdates(List<byte[]> updates) {
    long previousEpoch = getEpoch();
    updates.forEach(this::recordUpdate);
    if (getEpoch() > previousEpoch) {
      notifyListeners();
      persistView();
    }
  }

  private void recordUpdate(byte[] update) {
    ClusterView next = ViewCodec.applyUpdate(view, update);
    if (next == null) {
      return;
    }
    view = next;
    isAppointed &= next.hasAddressConflict(context.self());
    if (ViewCodec.isSnapshot(update)) {
      cachedSnapshot = update;
      history.clear();
      needsSnapshot = true;
      return;
    }
    cachedSnapshot = null;
    history.addLast(update);
    if (history.size() > MAX_HISTORY_COUNT) {
      history.removeFirst();
    }
    if (!needsSnapshot) {
      uncompactedDeltas.add(update);
      needsSnapshot = uncompactedDeltas.stream().mapToInt(it -> it.length).sum() > compactionBytes;
    }
  }

  /** Returns the updates that bring a node at {@code epoch} to the newest view. */
  public List<byte[]> getUpdatesSince(long epoch) {
    long missingCount = getEpoch() - epoch;
    if (view == null || missingCount <= 0) {
      return List.of();
    }
    return missingCount > history.size()
        ? List.of(getSnapshot(view))
        : history.stream().skip(history.size() - missingCount).toList();
  }

  private byte[] getSnapshot(ClusterView newest) {
    if (cachedSnapshot == null) {
      cachedSnapshot = ViewCodec.encodeSnapshot(newest);
    }
    return cachedSnapshot;
  }

  private void persistView() {
    ClusterView newest = view;
    if (persisting || newest == null || getDurableEpoch() == newest.getEpoch()) {
      return;
    }
    persisting = true;
    CompletableFuture<Void> written =
        needsSnapshot
            ? writeSnapshot(newest)
            : context.blobs().put(DELTAS_BLOB, UPDATES_CODEC.toBytes(uncompactedDeltas));
    Futures.handleOutcome(
        context.loop(),
        written,
        unused -> {
          persisting = false;
          durableView = newest;
          notifyListeners();
          persistView();
        },
        failure -> {
          LOGGER.error("cannot persist ring epoch={}: {}", newest.getEpoch(), failure.getMessage());
          persisting = false;
          needsSnapshot = true;
          context.loop().scheduleMillis(PERSIST_RETRY_MS, this::persistView);
        });
  }

  private CompletableFuture<Void> writeSnapshot(ClusterView newest) {
    needsSnapshot = false;
    uncompactedDeltas.clear();
    ByteBuf output = Wire.createBuffer(256);
    Wire.writeString(output, context.selfId().name());
    Wire.writeBytes(output, getSnapshot(newest));
    return context.blobs().put(SNAPSHOT_BLOB, ByteBufUtil.getBytes(output));
  }

  private void notifyListeners() {
    List.copyOf(listeners).forEach(Runnable::run);
  }
}
