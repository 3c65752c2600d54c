package dev.weir.client;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Configures a {@link WeirClient}. Only the seeds are required. Not thread-safe. */
public final class WeirClientBuilder {
  private static final int DEFAULT_PORT = 7400;

  private List<InetSocketAddress> seeds = List.of();
  private @Nullable String user;
  private @Nullable String password;
  private @Nullable Path passwordFile;
  private @Nullable Path trustFile;
  // Leaves 100 ms for timer granularity and pauses, so that the caller has a result within 2 s.
  private Duration timeout = Duration.ofMillis(1900);
  private int eventLoopThreadCount =
      Math.min(4, (Runtime.getRuntime().availableProcessors() + 3) / 4);
  private Duration maxBatchDelay = Duration.ZERO;
  private int maxPendingRequestCount = 200_000;
  private long maxPendingBytes = 256L << 20;
  private boolean directRequests = true;
  private Supplier<ResultBudget> resultBudgetFactory = ResultBudget::createForHeap;
  private boolean warmUp = true;
  private OverdueListener overdueListener = (node, wasResponsive) -> {};

  WeirClientBuilder() {}

  /** Sets the client ports of the nodes to ask for the topology. One reachable seed is enough. */
  public WeirClientBuilder seeds(List<InetSocketAddress> seeds) {
    this.seeds = List.copyOf(seeds);
    return this;
  }

  /** Sets the seeds from {@code HOST[:PORT],...}. An IPv6 address goes in square brackets. */
  public WeirClientBuilder seeds(String seeds) {
    return seeds(Stream.of(seeds.split(",", -1)).map(seed -> parseSeed(seed.strip())).toList());
  }

  /**
   * Sets the user whose password the client sends. By default, and for null or an empty name, the
   * password is a shared one.
   */
  public WeirClientBuilder user(@Nullable String user) {
    this.user = user == null || user.isEmpty() ? null : user;
    return this;
  }

  /** Sets the password to send with {@code AUTH}. By default, and for null, none is sent. */
  public WeirClientBuilder password(@Nullable String password) {
    this.password = password;
    return this;
  }

  /**
   * Takes the password from the first non-blank line of {@code passwordFile}, without surrounding
   * whitespace, in preference to {@link #password}. The client follows changes of the file, and
   * authenticates its open connections again.
   */
  public WeirClientBuilder passwordFile(@Nullable Path passwordFile) {
    this.passwordFile = passwordFile;
    return this;
  }

  /**
   * Enables TLS with host name verification, trusting the PEM certificates in {@code trustFile}. By
   * default, and for null, TLS is off. New connections follow changes of the file.
   */
  public WeirClientBuilder trustFile(@Nullable Path trustFile) {
    this.trustFile = trustFile;
    return this;
  }

  /** Sets each operation's deadline, from the call and across all attempts. Default: 1.9 s. */
  public WeirClientBuilder timeout(Duration timeout) {
    checkArgument(timeout.toMillis() > 0, "timeout must be at least 1 ms", timeout);
    this.timeout = timeout;
    return this;
  }

  /**
   * Sets the number of I/O threads. Each has its own connections, so more threads send smaller
   * batches. Default: a quarter of the processors, at most 4.
   */
  public WeirClientBuilder eventLoopThreadCount(int eventLoopThreadCount) {
    checkArgument(
        eventLoopThreadCount > 0, "eventLoopThreadCount must be positive", eventLoopThreadCount);
    this.eventLoopThreadCount = eventLoopThreadCount;
    return this;
  }

  /**
   * Lets a request wait up to {@code maxBatchDelay} to share a packet with later ones. A request on
   * a connection with nothing in flight never waits.
   *
   * <p>Default: zero, because the wait adds latency. Set 1 to 5 ms on a gateway that sends
   * thousands of writes per second to each node: fewer packets cost the servers less CPU. See
   * journal/java-client.md.
   */
  public WeirClientBuilder maxBatchDelay(Duration maxBatchDelay) {
    checkArgument(!maxBatchDelay.isNegative(), "maxBatchDelay must not be negative", maxBatchDelay);
    this.maxBatchDelay = maxBatchDelay;
    return this;
  }

  /** Sets how many operations may be incomplete before more are refused. Default: 200,000. */
  public WeirClientBuilder maxPendingRequestCount(int maxPendingRequestCount) {
    checkArgument(
        maxPendingRequestCount > 0,
        "maxPendingRequestCount must be positive",
        maxPendingRequestCount);
    this.maxPendingRequestCount = maxPendingRequestCount;
    return this;
  }

  /**
   * Sets the total size of incomplete operations above which more are refused. Default: 256 MiB.
   */
  public WeirClientBuilder maxPendingBytes(long maxPendingBytes) {
    checkArgument(maxPendingBytes > 0, "maxPendingBytes must be positive", maxPendingBytes);
    this.maxPendingBytes = maxPendingBytes;
    return this;
  }

  /**
   * Sets whether reads and small writes with a writer go to the three replicas, which saves a round
   * trip and hides one node's pauses. Default: true. Turn it off if the client's link cannot carry
   * each write three times.
   */
  public WeirClientBuilder directRequests(boolean directRequests) {
    this.directRequests = directRequests;
    return this;
  }

  /**
   * Sets whether an idle new client has the JVM compile its code, which takes a background thread
   * about 3 s, once per JVM. It sends nothing to the cluster, and ends when load arrives. Default:
   * true.
   */
  public WeirClientBuilder warmUp(boolean warmUp) {
    this.warmUp = warmUp;
    return this;
  }

  /** Sets the observer of requests that a node leaves unanswered for 2 s. Default: none. */
  public WeirClientBuilder overdueListener(OverdueListener overdueListener) {
    this.overdueListener = overdueListener;
    return this;
  }

  /**
   * Connects and blocks until the topology is known.
   *
   * @throws WeirException if no seed returns the topology within the timeout. Time in which the
   *     client itself is busy, as with class loading, does not count.
   * @throws IllegalArgumentException if the settings conflict or a file is unusable
   */
  public WeirClient build() {
    checkArgument(!seeds.isEmpty(), "seeds must name at least one node", seeds);
    checkArgument(
        maxBatchDelay.compareTo(timeout) < 0,
        "maxBatchDelay must be below timeout=" + timeout,
        maxBatchDelay);
    WeirClient client = WeirClient.connect(createConfig(/* isInProcess= */ false));
    if (warmUp) {
      ClientWarmUp.scheduleForClient(client);
    }
    return client;
  }

  /** Replaces the budget that follows from the heap's size. For tests. */
  WeirClientBuilder resultBudget(ResultBudget resultBudget) {
    resultBudgetFactory = () -> resultBudget;
    return this;
  }

  ClientConfig createConfig(boolean isInProcess) {
    if (user != null && password == null && passwordFile == null) {
      throw new IllegalArgumentException("user " + user + " needs a password");
    }
    return new ClientConfig(
        seeds,
        new ClientCredentials(user, password, passwordFile, trustFile),
        timeout.toNanos(),
        eventLoopThreadCount,
        maxBatchDelay.toNanos(),
        maxPendingRequestCount,
        maxPendingBytes,
        resultBudgetFactory.get(),
        directRequests,
        overdueListener,
        new ClusterIdentity(),
        isInProcess);
  }

  private static InetSocketAddress parseSeed(String seed) {
    int colonIndex = seed.lastIndexOf(':');
    boolean hasPort = colonIndex > seed.lastIndexOf(']');
    String host = hasPort ? seed.substring(0, colonIndex) : seed;
    String port = hasPort ? seed.substring(colonIndex + 1) : String.valueOf(DEFAULT_PORT);
    checkArgument(
        host.matches("[\\w.-]+|\\[.+]") && port.matches("\\d{1,5}"),
        "seed must be HOST[:PORT]",
        "'" + seed + "'");
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(port));
  }

  private static void checkArgument(boolean valid, String requirement, Object value) {
    if (!valid) {
      throw new IllegalArgumentException(requirement + ", got " + value);
    }
  }
}
