package dev.weir.server.resp;

import dev.weir.core.request.coordinator.RequestMetrics;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.protocol.Reply;
import dev.weir.server.auth.UserDirectory;
import dev.weir.server.data.DataBackend;
import dev.weir.server.health.ClusterStatus;
import dev.weir.server.health.Readiness;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cluster behind a proxy. Thread ownership: the event loop, except for {@link #close}. */
public interface Upstream extends DataBackend, AutoCloseable {
  /**
   * Runs a command that changes no data on a node. {@code arguments} starts with its name. The node
   * applies the patterns of {@code userName}, unless that is null.
   */
  void forwardQuery(
      @Nullable String userName,
      List<byte[]> arguments,
      long deadlineStartNanos,
      ResultCallback<Reply> callback);

  /** Blocks once, and then keeps {@code users} current until the result is closed. */
  AutoCloseable startUserPolling(UserDirectory users);

  /** Returns the outcomes and latencies by operation name. */
  Map<String, RequestMetrics> getRequestMetrics();

  Readiness getReadiness();

  ClusterStatus getStatus();

  /** Makes {@link #admitRequest} refuse every later command. */
  void startDrain();

  @Override
  void close();
}
