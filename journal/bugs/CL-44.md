# CL-44: A removed node passes a load balancer's Redis check

Status: fixed

**Found by** a model that replayed public reports about other stores on 0.3.0.

**How it showed.** The node answered `PONG` and `role:master`, and 100 of 100 writes got `MOVED`. HAProxy's HTTP check was no alternative: it sends `OPTIONS`, which got 405 from a healthy node.

**Cause and fix.** Both replies were constants. They now [derive from the node's readiness](../health-answers.md).

**Tests.** `LifecycleTest`, `removed_node_passes_redis_health_check.py`.
