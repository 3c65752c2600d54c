# CL-20: The documented redis-py call of KV.MGET failed with one node down

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** With one of three nodes down, 7 of 20 runs of `dispatcher.py` ended with a refused connection.

**Cause.** `COMMAND` gave `KV.MGET` no key position, so redis-py needed `target_nodes`. That turns off its failover, and `get_random_node` includes nodes that are down.

**Fix.** `COMMAND` reports the first key. redis-py then routes and retries the command like any read, and still accepts keys of several slots. The example and the manual pass no `target_nodes`.
Leaving nodes that are down out of `CLUSTER SLOTS` was rejected, because that reply promises three replicas.

**Tests.** `RespCommandsTest.describesKeyPositionsAndTheProcess` asserted the old positions, and now asserts the new ones. `python_mget_fails_with_one_node_down.py` passes.

**Cost.** A program that keeps `target_nodes=client.get_random_node()` works as before, and still picks nodes that are down.
