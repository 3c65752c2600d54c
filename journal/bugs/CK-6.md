# CK-6: CI failed on a fresh clone

Status: fixed

**Found by.** The independent review of release 0.4.0 (a model).

**How it showed.** `old_directory_returns_orphans.py` was inconclusive in all three starts of one CI run: "the expired values were not collected". Other nodes had sequence 1, which only the isolated node should have stored.

**Cause.** The script kills an isolated node and then unblocks its links. The kernel keeps a killed process's sockets in `FIN-WAIT-1`, and retransmits their data. A copy of the script showed up to 87 KB queued for each peer.
In 1 of 3 runs, one peer had all 80 values within a second, while no process ran on that host. The product was right to store them. The script's premise, that only one disk has the values, was false.

**Fix.** `NamespaceCluster.kill_node` destroys the node's sockets to blocked peers with `ss --kill`, and asserts that none remains. Seven more scripts kill a node behind a blocked link. A late delivery could have given their lost write another copy, so they are stricter now. No limit, timing or workload changed.

**Tests.** After the change, that copy of the script showed no socket and no delivery in 2 of 2 runs. The seven `ci` scripts with that pattern passed at their first start.

**Cost.** None for the product.
