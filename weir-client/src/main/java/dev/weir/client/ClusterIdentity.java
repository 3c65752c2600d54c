package dev.weir.client;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Binds a client to the first cluster that it reaches, because a node of another cluster can take
 * over an address. Every connection is checked before it carries a request. Thread-safe.
 */
final class ClusterIdentity {
  static final Command<String> QUERY = QueryCommand.create(Replies::getText, "CLUSTER", "INFO");

  /** A node of release 0.2.0 or older lacks this field. */
  private static final Pattern CLUSTER_ID = Pattern.compile("weir_cluster_id:(\\w+)");

  private final AtomicReference<String> pinnedId = new AtomicReference<>();

  /** A node cannot be downgraded, so these must keep showing an id. */
  private final Set<Endpoint> identifiedNodes = ConcurrentHashMap.newKeySet();

  /**
   * Returns why {@code node}, which answered {@link #QUERY} with {@code info}, is unusable, or
   * null.
   */
  @Nullable String findRefusal(Endpoint node, String info) {
    if (info.contains("cluster_state:fail")) { // It can still join any cluster.
      return "this node is not in a cluster yet; see weir cluster init";
    }
    Matcher field = CLUSTER_ID.matcher(info);
    if (!field.find()) {
      return identifiedNodes.contains(node)
          ? "this node shows no cluster id, unlike the previous one at its address"
          : null;
    }
    if (pinnedId.compareAndSet(null, field.group(1)) || field.group(1).equals(pinnedId.get())) {
      identifiedNodes.add(node);
      return null;
    }
    return "this node has clusterId=%s, but the client is bound to clusterId=%s; a new cluster needs a new client"
        .formatted(field.group(1), pinnedId.get());
  }
}
