package dev.weir.core.cluster.metadata;

import dev.weir.core.codec.Codec;
import dev.weir.core.net.NodeId;
import dev.weir.core.store.BlobStore;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Voids the votes and acknowledgements that a recovering voter may have forgotten.
 *
 * <p>A leader or candidate that misses a {@code VoterRecovery} may still count such a reply. Its
 * majority also needs a voter that did report. That voter stores a fence id for it and attaches the
 * id to every later message, and the recipient of a new id steps down before it reads the message.
 */
public final class RecoveryFences {
  public static final long NO_FENCE = 0;

  private static final String BLOB_NAME = "metadata-fences-1";
  private static final Codec<Stored> CODEC = Codec.json(Stored.class);

  record Stored(Map<String, Long> fenceIdsByNode) {}

  private final BlobStore blobs;
  private final Map<String, Long> fenceIdsByNode = new TreeMap<>();
  private final Set<Long> receivedFenceIds = new HashSet<>();

  public RecoveryFences(BlobStore blobs) {
    this.blobs = blobs;
    byte[] blob = blobs.get(BLOB_NAME);
    if (blob != null) {
      fenceIdsByNode.putAll(CODEC.fromBytes(blob).fenceIdsByNode());
    }
  }

  /** Takes effect at once, and completes when it is durable. */
  public CompletableFuture<Void> fenceNodes(Collection<NodeId> nodes, long fenceId) {
    if (nodes.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    // A sum, so that a delayed request cannot restore an id that the node has already received.
    nodes.forEach(node -> fenceIdsByNode.merge(node.name(), fenceId, Long::sum));
    return blobs.put(BLOB_NAME, CODEC.toBytes(new Stored(fenceIdsByNode)));
  }

  long getFenceId(NodeId recipient) {
    return fenceIdsByNode.getOrDefault(recipient.name(), NO_FENCE);
  }

  /** Returns whether this process receives {@code fenceId} for the first time. */
  boolean recordReceivedFence(long fenceId) {
    return fenceId != NO_FENCE && receivedFenceIds.add(fenceId);
  }
}
