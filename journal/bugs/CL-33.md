# CL-33: Nodes that are no peers of a failed node listed it as primary

Status: fixed

**Found by** the independent clients tester (a model). The cause is in 0.2.0 too.

**How it showed.** 20 s after one of 12 nodes was killed, three nodes still listed it first for 43 ranges. The Python gateway failed through them, and Lettuce failed 65 of 1,500 writes.
With one of 18 nodes isolated, 56 of 6,000 Java read-modify-writes failed.

**Cause.** A node monitors about 8 replication peers, and took every other member for healthy.

**Fix.** `CoolDownGossip` spreads each node's cooled peers along the overlay twice a second. A slot table lists a node that is no peer last once two nodes report it.
One report is not enough, because an isolated node cools all its peers. Reports order slot tables and affect nothing else.
Monitoring all members was rejected without a trial, since it needs a connection between every two nodes.

**Tests.** Both cases of `CoolDownGossipTest` failed without the fix. `slot_table_lists_dead_node_first.py` passes.
With the gossip alone, `isolated_node_attracts_java_writes_through_non_peer.py --large` saw only correct tables, but 4 of 6,000 operations failed. [CL-10](CL-10.md) has the second cause.

**Cost.** One message type of peer protocol 5, which a healthy cluster never sends. Each hop adds up to 500 ms, and a report whose node dies stays for 10 s. Nodes of 0.2.0 neither report nor relay.
