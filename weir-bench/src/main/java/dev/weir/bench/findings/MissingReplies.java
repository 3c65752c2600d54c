package dev.weir.bench.findings;

import java.util.Map;
import java.util.TreeMap;

/**
 * The requests that nodes did not answer in time. The maps count, by {@code HOST:PORT}, those with
 * no reply 2 s after their send to that node.
 *
 * @param clientTimeoutCount operations that the client ended at its own deadline
 * @param countsByRunningNode on nodes that were running and reachable
 * @param countsBySilentNode on nodes that answered nothing, for an unknown reason
 */
public record MissingReplies(
    long clientTimeoutCount,
    Map<String, Long> countsByRunningNode,
    Map<String, Long> countsBySilentNode) {
  public static final MissingReplies NONE = new MissingReplies(0, Map.of(), Map.of());

  public MissingReplies merge(MissingReplies other) {
    return new MissingReplies(
        clientTimeoutCount + other.clientTimeoutCount,
        addCounts(countsByRunningNode, other.countsByRunningNode),
        addCounts(countsBySilentNode, other.countsBySilentNode));
  }

  private static Map<String, Long> addCounts(Map<String, Long> first, Map<String, Long> second) {
    Map<String, Long> sums = new TreeMap<>(first);
    second.forEach((node, count) -> sums.merge(node, count, Long::sum));
    return sums;
  }
}
