# ME-31: Two full replicas that missed many writes serve no quorum read after a reboot

Status: fixed

**Found by.** The membership fixer (a model), from a lead: after all nodes of a full cluster rebooted during a transfer, most quorum reads failed for 25 s.

**How it showed.** The lead repeated, but the transfer was not its cause. Reads returned within 10 s of four other reboots during a transfer, and 6 to 8 s without one. With four full nodes and no added ones, 21 of 302 keys were still unreadable after 60 s.
In `full_replicas_unreadable_after_reboot.py`, 156 of 300 reads got `UNAVAILABLE` after 60 s. It passes without the reboot (`--control`), and once the volumes grow (`--grow`). No answer was wrong.

**Cause.** This is the remainder of [ST-12](ST-12.md). A rebooted copy counts only after a complete sync. A full node misses the writes that other nodes still accept, and may have no room for them.

**Fix.** Invariant: the merge of all three replicas is the state that a catch-up would produce. A copy on a nearly full disk answers `NEEDS_ALL_REPLICAS` if it meets the other conditions of catch-up: leases from both replicas, and the wait for writes in flight.
It must also be complete to their watermarks, so that it holds no value whose replacement they have collected. A fenced transfer, a copy that is known to be lost and a coordinator of 0.2.0 get no such read.

**Tried.** Requiring equal complete times was rejected by reasoning, because the replica with space can be ahead for as long as the others are full. Applying the rule to every copy that is catching up would add load after each power loss.

**Tests.** `FullReplicaReadTest.readMergesAllThreeReplicas` failed before, and the script now passes. A build that applied the rule to all copies, also lost ones and those with free space, passed 3,000 seeds, of which 1,800 were of the rollback and last-copy profiles.

**Cost.** Those reads wait for the slowest replica. Protocol version 5 has one more read status.

**Range reads, scans and backups** follow the same rule once every member runs 0.4.0. A flag in the page marks such a copy (`FullReplicaReadTest.backupAndRangeReadNeedAllThreeReplicas`).

**Sequence checks and large keys** follow it too. A round of the check counts such a copy once all three replicas have answered, and still needs the context's markers on two of them.
`FullReplicaReadTest.writeWithWriterAndContextSucceeds` was the expected failure. `partOfALargeKeyNeedsAllThreeReplicas` covers the backup of a key with over 2 MiB of values.

A context that has seen another writer's write on one replica alone gets `OVERLOADED`, as [in any cluster](VE-2.md), and here for as long as the others have no room for that write.
Accepting one replica's markers if all three pass the sequence was rejected by reasoning: a later check by the other two would miss those markers, and could close the cycle of VE-2.
