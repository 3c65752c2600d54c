package dev.weir.cli.fault;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks that no partition ever has two owners, from the rings that nodes report. Thread-safe.
 *
 * <p>Two owners show as two replica sets for one partition at one epoch: the ring's epoch, or the
 * partition's own, which is the one that quorums are counted in.
 */
public final class RingHistory {
  private static final int REPLICA_COUNT = 3;

  private record Version(int partitionIndex, String epochKind, long epoch) {}

  private record Claim(String nodeName, Set<String> replicas) {}

  /**
   * The findings so far.
   *
   * @param comparisonCount how often a node's claim was compared with another node's
   */
  public record Result(int epochCount, long comparisonCount, List<String> conflicts) {}

  private final Map<Version, Claim> claims = new HashMap<>();
  private final Map<String, JsonNode> lastRings = new HashMap<>();
  private final Set<Long> epochs = new HashSet<>();
  private final List<String> conflicts = new ArrayList<>();
  private long comparisonCount;

  /** Records a reply of {@code GET /v1/ring}. */
  public synchronized void recordRing(String nodeName, JsonNode ring) {
    if (ring.equals(lastRings.put(nodeName, ring))) {
      return;
    }
    long ringEpoch = ring.path("epoch").asLong();
    epochs.add(ringEpoch);
    for (JsonNode partition : ring.path("partitions")) {
      int index = partition.path("index").asInt();
      Claim claim = new Claim(nodeName, new TreeSet<>());
      partition.path("replicas").forEach(replica -> claim.replicas.add(replica.asText()));
      if (claim.replicas.size() != REPLICA_COUNT) {
        conflicts.add("partition %d has the replicas %s".formatted(index, claim));
      }
      recordClaim(new Version(index, "ring", ringEpoch), claim);
      recordClaim(new Version(index, "partition", partition.path("epoch").asLong()), claim);
    }
  }

  public synchronized Result getResult() {
    return new Result(epochs.size(), comparisonCount, List.copyOf(conflicts));
  }

  private void recordClaim(Version version, Claim claim) {
    Claim first = claims.putIfAbsent(version, claim);
    if (first == null) {
      return;
    }
    if (!first.nodeName.equals(claim.nodeName)) {
      comparisonCount++;
    }
    if (!first.replicas.equals(claim.replicas)) {
      conflicts.add(
          "partition %d at %s epoch %d: %s has %s, %s has %s"
              .formatted(
                  version.partitionIndex,
                  version.epochKind,
                  version.epoch,
                  first.nodeName,
                  first.replicas,
                  claim.nodeName,
                  claim.replicas));
    }
  }
}
