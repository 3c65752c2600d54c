package dev.weir.core.replication.catchup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.codec.Codec;
import dev.weir.core.net.NodeId;
import dev.weir.core.store.BlobStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Records which disk lineage last used each peer's name. An intact disk is still out of date if a
 * copy of it has served under that name meanwhile. Such a copy counts for a partition only after
 * both other replicas have its claim on disk, so either of them can rule it out.
 *
 * <p>Thread ownership: the event loop.
 */
final class LineageClaims {
  private static final String BLOB_NAME = "repair-peer-lineages";
  private static final Codec<Saved> CODEC = Codec.json(Saved.class);

  /**
   * @param firstIncarnation the process of {@code lineageId} since which no other lineage claimed
   * @param predecessorCount how often the name has passed from one lineage to another
   * @param predecessorIds the latest of those lineages, most recent first; none from release 0.3.0
   */
  record Claim(
      long lineageId,
      long firstIncarnation,
      long predecessorCount,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> predecessorIds) {
    private static final int MAX_PREDECESSOR_ID_COUNT = 16;

    Claim createSuccessor(long newLineageId, long incarnation) {
      return new Claim(
          newLineageId,
          incarnation,
          predecessorCount + 1,
          Stream.concat(Stream.of(lineageId), predecessorIds.stream())
              .limit(MAX_PREDECESSOR_ID_COUNT)
              .toList());
    }

    /**
     * Returns whether another lineage may have claimed the name after {@code earlier}, which the
     * same peer recorded. A peer that returns with another disk can have a higher count too, but
     * its history lacks {@code earlier}.
     */
    boolean mayFollowOtherLineageSince(Claim earlier) {
      long newClaimCount = predecessorCount - earlier.predecessorCount;
      return newClaimCount > 0
          && (predecessorIds.contains(earlier.lineageId) || predecessorIds.size() < newClaimCount);
    }
  }

  record Saved(Map<String, Claim> claims) {}

  private final BlobStore blobs;
  private final Map<String, Claim> claims = new TreeMap<>();
  private final Map<String, CompletableFuture<Void>> writes = new TreeMap<>();

  LineageClaims(BlobStore blobs) {
    this.blobs = blobs;
    byte[] blob = blobs.get(BLOB_NAME);
    if (blob != null) {
      claims.putAll(CODEC.fromBytes(blob).claims());
    }
  }

  /** Completes when the claim is durable. */
  CompletableFuture<Claim> recordClaim(NodeId node, long lineageId, long incarnation) {
    Claim old = claims.get(node.name());
    Claim claim =
        old == null
            ? new Claim(lineageId, incarnation, 0, List.of())
            : old.lineageId() == lineageId ? old : old.createSuccessor(lineageId, incarnation);
    var write = writes.getOrDefault(node.name(), CompletableFuture.completedFuture(null));
    if (!claim.equals(old) || write.isCompletedExceptionally()) {
      claims.put(node.name(), claim);
      write = blobs.put(BLOB_NAME, CODEC.toBytes(new Saved(claims)));
      writes.put(node.name(), write);
    }
    return write.thenApply(unused -> claim);
  }
}
