# CL-8: A DNS failure stopped the Java client and blocked a node's dials

Status: fixed

**Found by.** The independent tester of public failure reports (a model).

**How it showed.** During a DNS outage the Java client failed every write with "unknown host". While the lookups of one dead node's name hung, a node could dial no healthy peer, and 30 of 240 range reads failed.

**Cause.** The client installed the results of failed lookups in its topology. A node ran a new lookup for every dial on four shared threads.

**Fix.** Both use `HostResolver`. A name keeps its last addresses until a lookup succeeds, has at most one lookup in flight, and shares no thread. Only the first lookup of a name is awaited for more than 200 ms.
A stale address is safe, because every handshake checks the cluster, and a peer's also the node name.

**Tests.** `HostResolverTest` and `TopologyRefresherTest.keepsTheAddressesDuringADnsOutage` fail if the resolver keeps no address and has four threads, as before. `dns_outage_fails_java_client.py` and `dead_host_name_blocks_peer_dials.py` pass.

**Cost.** One thread per name while its lookup runs. A name that was deleted is still dialled at its last address.
