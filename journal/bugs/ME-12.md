# ME-12: Intact nodes exit if two seeds belong to another cluster

Status: fixed

**Found by.** The tester of public reports (a model).

**How it showed.** 3 of 3 nodes exited at a cold start, and advised an empty directory.

**Cause.** Two foreign nodes and no member within 5 s counted as proof of a wrong directory.

**Fix.** The node keeps running, reports the problem without that advice, and fails `/readyz` until it hears from its cluster.

**Tests.** `FormationTest.refusesTheDirectoryOfAnotherCluster` failed before in its new form. `reused_seed_addresses_stop_nodes.py` passes.

**Cost.** A node on a wrong directory no longer exits, and still answers `STALE` reads from it.
