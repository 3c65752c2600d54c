# ME-66: A forced removal discards both copies of a two-host cluster's writes

Status: fixed

**Found by** an independent membership tester (a model). Release 0.4.0 accepts the removal about 10 s later. Since [ME-63](ME-63.md), it was accepted at once.

**How it showed.** One of two hosts was cut off, acknowledged 200 writes, and stopped. After two hosts were added, `host remove --force` was accepted without `--accept-data-loss`. All 200 writes were lost, without `DATA_LOSS`.

**Cause.** Below three hosts, two nodes of one host acknowledge a write. The data loss check and the release applied the present view's rule, one copy per host, to those earlier writes.

**Fix.** A view in which two members begin to count as one host sets `sameHostCopies`, and raises the holder epoch of every partition. That covers a third host, a return from two hosts to three, and a changed host identity.
While it is set, the data loss check, the release and a backup's delivery check treat each node as a host.
The leader clears it when one poll has the release's proof for every partition from all listed nodes that are not banned, and each partition has replicas on several hosts.

**Rejected by reasoning.** Reusing `unboundedHints`, which 0.4.0 understands. It ends with the delivery of hints, and proves no sync between replicas.

**Tests.** `SameHostCopiesTest` and `host_removal_discards_writes_of_two_host_cluster.py`. No test covers a changed host identity or the backup's check, and the rule is not in `model/holders.pml`.

**Cost.** One field in the view. Until the proof, which waits for the rebalancing, each poll reports all partitions. A host of several nodes that dies before it is not fenced, and its removal needs `--accept-data-loss`.
A member of 0.4.0 gives no proof, and a leader of 0.4.0 neither sets nor keeps the field. A third host that was added under such a leader is therefore not covered.
