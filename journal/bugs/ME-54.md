# ME-54: One full disk stops collection on every node

Status: open

**Found by** an independent tester (a model).

**How it showed.** With one full disk, the collection of expired keys stopped in every partition, without a time limit.

**Cause.** By reading: a full disk answers the leader's poll as working, so its node is never overdue, however far it lags.

**Fix.** None yet. `MemberPoller.isTooSlow` could also select a node with a full or low disk that lags, as for [ME-46](ME-46.md). Its readmission would need a check of its free space, or it fills again.

**Tests.** `full_disk_stops_collection_on_all_nodes.py` is the expected failure.

**Cost.** None.
