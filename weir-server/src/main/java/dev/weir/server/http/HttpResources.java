package dev.weir.server.http;

import dev.weir.core.runtime.EventLoop;
import java.util.concurrent.Executor;

/**
 * What all HTTP connections of a node share. Writes, reads and operators have separate budgets, so
 * that none can displace another.
 *
 * @param serializer encodes large replies, which would delay every connection on the HTTP thread
 */
record HttpResources(
    Router router,
    RequestGuard guard,
    EventLoop nodeLoop,
    Executor serializer,
    ConnectionSlots slots,
    BodyBudget writeBudget,
    BodyBudget readBudget,
    BodyBudget operatorBudget,
    long requestTimeoutNanos) {
  BodyBudget getBudget(Access access, String method) {
    if (access.isAdministrative()) {
      return operatorBudget;
    }
    return method.equals("GET") ? readBudget : writeBudget;
  }
}
