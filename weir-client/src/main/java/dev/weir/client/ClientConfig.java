package dev.weir.client;

import java.net.InetSocketAddress;
import java.util.List;

/** The validated settings of {@link WeirClientBuilder}. */
record ClientConfig(
    List<InetSocketAddress> seeds,
    ClientCredentials credentials,
    long timeoutNanos,
    int eventLoopThreadCount,
    long maxBatchDelayNanos,
    int maxPendingRequestCount,
    long maxPendingBytes,
    ResultBudget resultBudget,
    boolean directRequests,
    OverdueListener overdueListener,
    ClusterIdentity cluster,
    boolean isInProcess) {}
