package dev.weir.server.resp;

import dev.weir.server.loop.NettyEventLoop;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What all client connections of a node share. */
record ConnectionResources(
    NettyEventLoop loop,
    InputScheduler scheduler,
    RequestBudget requestBudget,
    ReplyBudget replyBudget,
    CommandDispatcher dispatcher,
    DeadlinePolicy deadlines,
    WriteWindows writeWindows,
    BooleanSupplier hasReadBacklog) {
  /** Call every {@link RespServer#TICK_MS}. */
  void runTick(List<ClientConnection> connections, long nowNanos, long outputTimeoutNanos) {
    dispatcher.cluster().recordTick(RespServer.TICK_MS);
    updateRoutingNotices(connections);
    for (ClientConnection connection : connections) {
      connection.runTick(nowNanos, outputTimeoutNanos);
    }
  }

  void updateRoutingNotices(List<ClientConnection> connections) {
    boolean isUnsuitable = dispatcher.cluster().isUnsuitable();
    for (ClientConnection connection : connections) {
      connection.updateRoutingNotice(isUnsuitable);
    }
  }
}
