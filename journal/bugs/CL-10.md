# CL-10: An isolated or removed node failed writes without a writer

Status: partly fixed

**Found by.** The independent clients tester (a model).

**How it showed.** A node that had lost its peer links listed itself first for every slot, and up to 7,509 of 20,000 read-modify-writes failed. A plain `node remove` failed up to 136 of 6,600 writes.

**Cause.** The isolated node took itself for the only usable one. A removed node answered `UNAVAILABLE`, an unknown outcome, after which the client could neither resend nor saw a reason to refresh.

**Fix.** A node without a usable peer lists itself last in `CLUSTER SLOTTABLE`. If its peers are really down, the Java client sees that by itself. A write that gets `UNAVAILABLE` starts a refresh.
A removed node refuses the Java client's writes with `OVERLOADED ...; use another`, as one that shuts down does. The client cools that node down and sends the write elsewhere, since the node has not started it.

`CLUSTER SLOTS`, `NODES` and `SHARDS` of an isolated node still name it the primary of its ranges. The node cannot tell this case from being the last of three, in which stock cluster clients need it for `STALE` reads,
and they do not try other replicas. Refusing the table has the same cost. Neither was built.

**Tests.** `SlotMapTest.isolatedNodeSendsTheJavaClientToItsPeers`, `ClientFaultTest.movesWritesWithNoWriterThatALeavingNodeRefuses` and the new part of `LifecycleTest` failed before the fix. `isolatedNodeSendsStockClientsToItsPeers` is an expected failure.
`isolated_node_attracts_writes.py` fails 0 of 20,000 operations, and `node_removal_fails_java_writes.py` 0 of 6,600.

**Cost.** If all peers of a node are frozen, the first writes without a writer of an idle client can go to them and time out.
