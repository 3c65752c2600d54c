package dev.weir.protocol;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Resolves host names, and keeps their last addresses while lookups fail or hang. A name has at
 * most one lookup in flight, on a thread of its own, so it delays no other name. Thread-safe.
 */
public final class HostResolver implements AutoCloseable {
  /** A blocking lookup. */
  public interface Lookup {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  /** Applies to all but the first lookup of a name. */
  private static final long LOOKUP_TIMEOUT_MS = 200;

  private final Lookup lookup;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("weir-resolver", true));
  private final Map<String, List<InetAddress>> lastAddressesByHost = new HashMap<>();
  private final Map<String, CompletableFuture<List<InetAddress>>> pendingResultsByHost =
      new HashMap<>();

  public HostResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  /** Returns the addresses of {@code host}, which are empty if no lookup has succeeded yet. */
  public synchronized CompletableFuture<List<InetAddress>> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(List.of(literal));
    }
    if (executor.isShutdown()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return pendingResultsByHost.computeIfAbsent(host, this::startLookup);
  }

  private CompletableFuture<List<InetAddress>> startLookup(String host) {
    var result = new CompletableFuture<List<InetAddress>>();
    executor.execute(() -> result.complete(finishLookup(host, findAddresses(host))));
    List<InetAddress> lastAddresses = lastAddressesByHost.get(host);
    return lastAddresses == null
        ? result
        : result.completeOnTimeout(lastAddresses, LOOKUP_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  private List<InetAddress> findAddresses(String host) {
    try {
      return List.of(lookup.findAddresses(host));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  private synchronized List<InetAddress> finishLookup(String host, List<InetAddress> addresses) {
    pendingResultsByHost.remove(host);
    return lastAddressesByHost.merge(
        host, addresses, (last, found) -> found.isEmpty() ? last : found);
  }

  @Override
  public synchronized void close() {
    executor.shutdown();
  }
}
