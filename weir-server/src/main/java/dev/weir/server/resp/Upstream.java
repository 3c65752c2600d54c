package dev.weir.server.resp;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.protocol.Reply;
import dev.weir.server.data.DataBackend;
import dev.weir.server.health.ClusterStatus;
import dev.weir.server.health.Readiness;
import java.util.List;

/** The cluster behind a proxy. Thread ownership: the event loop, except for {@link #close}. */
public interface Upstream extends DataBackend, AutoCloseable {
  /** Runs a command that changes no data on a node. {@code arguments} starts with its name. */
  void forwardQuery(
      List<byte[]> arguments, long deadlineStartNanos, ResultCallback<Reply> callback);

  Readiness getReadiness();

  ClusterStatus getStatus();

  /** Makes {@link #admitRequest} refuse every later command. */
  void startDrain();

  @Override
  void close();
}
