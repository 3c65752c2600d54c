package dev.weir.server.http;

import dev.weir.core.runtime.EventLoop;

/**
 * What all HTTP connections of a node share. Writes, reads and operators have separate budgets, so
 * that none can displace another.
 */
record HttpResources(
    Router router,
    RequestGuard guard,
    EventLoop nodeLoop,
    ConnectionSlots slots,
    BodyBudget writeBudget,
    BodyBudget readBudget,
    BodyBudget operatorBudget) {
  BodyBudget getBudget(Access access, String method) {
    if (access == Access.OPERATOR) {
      return operatorBudget;
    }
    return method.equals("GET") ? readBudget : writeBudget;
  }
}
