package dev.weir.client;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The validated settings of {@link WeirClientBuilder}. */
record ClientConfig(
    List<InetSocketAddress> seeds,
    @Nullable String password,
    @Nullable SslContext sslContext,
    long timeoutNanos,
    int eventLoopThreadCount,
    long maxBatchDelayNanos,
    int maxPendingRequestCount,
    long maxPendingBytes,
    OverdueListener overdueListener) {}
