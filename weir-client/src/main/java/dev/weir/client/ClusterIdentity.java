package dev.weir.client;

import dev.weir.protocol.ClusterFingerprint;
import java.net.InetSocketAddress;
import java.util.Map;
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
  static final ClientCommand<String> QUERY =
      QueryCommand.create(Replies::getText, "CLUSTER", "INFO");

  /** Gets the fingerprint from a node of release 0.2.0. */
  static final ClientCommand<String> CONTEXT_QUERY =
      QueryCommand.create(
          reply -> Replies.parseReadResult(reply).context(), "KV.LOCAL", ClusterFingerprint.KEY);

  private static final Pattern FIELD = Pattern.compile(ClusterFingerprint.INFO_FIELD + ":(\\S+)");

  private final AtomicReference<String> pinnedFingerprint = new AtomicReference<>();

  private final Map<InetSocketAddress, Boolean> isCurrentByAddress = new ConcurrentHashMap<>();

  void recordRelease(InetSocketAddress address, boolean isCurrent) {
    isCurrentByAddress.put(address, isCurrent);
  }

  boolean isCurrentRelease(InetSocketAddress address) {
    return isCurrentByAddress.getOrDefault(address, false);
  }

  /** {@code info} is the result of {@link #QUERY}. */
  static @Nullable String findFingerprint(String info) {
    Matcher field = FIELD.matcher(info);
    return field.find() ? field.group(1) : null;
  }

  /** Returns false if the client is already bound to another cluster. */
  boolean tryBindCluster(String fingerprint) {
    return pinnedFingerprint.compareAndSet(null, fingerprint)
        || fingerprint.equals(pinnedFingerprint.get());
  }
}
