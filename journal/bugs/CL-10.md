# CL-10: An isolated or removed node failed writes without a writer

Status: fixed, with a documented limit

**Found by.** The independent clients tester (a model).

**How it showed.** A node that had lost its peer links listed itself first for every slot, and up to 7,509 of 20,000 read-modify-writes failed. A plain `node remove` failed up to 136 of 6,600 writes.

**Cause.** The isolated node took itself for the only usable one. A removed node answered `UNAVAILABLE`, an unknown outcome, after which the client could neither resend nor saw a reason to refresh.

**Fix.** A node without a usable peer lists itself last in `CLUSTER SLOTTABLE`. If its peers are really down, the Java client sees that by itself. A write that gets `UNAVAILABLE` starts a refresh.
A node that is isolated or being removed also sends a `RoutingNotice`, after which the client treats it as silent for writes without a writer ([CL-28](CL-28.md)).
The table alone was not enough. The tester's bursts lost 990 of 10,000 such writes, because the client chose the isolated node whenever the other replicas were busy.
At first only a timer sent the notice, and the independent tester of the fix (a model) saw 12 of 15 new clients fail writes right after `build()`. It now follows the handshake at once.

**Superseded in 0.4.0.** `CLUSTER SLOTS`, `NODES` and `SHARDS` of an isolated node still named it the primary of its ranges. Listing its peers there too was built and run. With two of three nodes killed, redis-py's cluster client then failed a `STALE` read
with `Connection refused`, which the unchanged node answers. That change was dropped.

**Tests.** `SlotMapTest.isolatedNodeSendsTheJavaClientToItsPeers`, `ClientFaultTest.sendsNoWriteWithoutAWriterToANodeThatReportsItselfUnsuitable` and `RoutingNoticeTest` failed before the fix. `isolatedNodeSendsStockClientsToItsPeers`, `isolatedNodeListsItsPeersInSlots` and `isolatedNodeListsItsPeersInShards` were expected failures until 0.4.0.
`isolated_node_attracts_writes.py` fails 0 of 20,000 operations, and `node_removal_fails_java_writes.py` 0 of 6,600. `burst_overflows_to_isolated_node.py` passes.

**Cost.** If all peers of a node are frozen, the first writes without a writer of an idle client can go to them and time out.

## 0.4.0: stock clients

The dropped change ignored evidence: the host of a killed node refuses connections, and a partition does not.

**Fix.** Invariant: a node without a usable peer names itself a primary only if fewer than two peers may be running behind a partition. A peer may, unless it answers or its port is closed.
Such peers are listed as online, because clients drop failed nodes. `CLUSTER INFO` and `/readyz` still need evidence.

**Wrong guess.** The first version took each `ConnectException` but a timeout for a closed port. Netty uses that type for a local routing error too, so the message decides.

**Rejected by reasoning.** `MOVED` for writes would keep the `STALE` reads in both histories below. A node cannot tell a cluster client from a plain one, for which that error would replace `UNAVAILABLE`.

**Tests.** `isolated_node_attracts_stock_clients.py` runs both cases on processes: 30 of 30 writes failed with 0.3.0 and none now, and no `STALE` read in either. `HealthAnswerTest.isolatedNodeGivesUpItsRangesAndReportsNoQuorum` shows the side that Weir takes in the limit below. A slot table frees nothing.

**Not covered.** A stock client that keeps an earlier table gets `UNAVAILABLE` from the isolated node until it refreshes.

## The limit

In one history a node is cut off from its peers, and in the other their hosts lose power. The node receives the same in both: nothing from a peer, and one client's request for the table.
A stock client uses only the primary of a range. Its writes succeed in the first history only if that is a peer. Its `STALE` reads and prompt errors work in the second only if that is this node.
Weir chooses the writes. Likewise, a firewall that rejects connections sends the same packets as the host of a killed node, and the node then names itself.
