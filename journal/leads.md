# Leads

The independent testers and the fixers (models) saw or suspected these on 0.3.0. None has been reproduced with a control, so none has a [bug's file](bugs/README.md).

**Seen**

- A backup waited 30 s for a paused node.
- On oversubscribed cores, `http_pipeline_after_recovery.py` and the `ping` case of `ordered_pipeline_delays_errors.py` each failed once.
- Three new nodes with 16,384 partitions were still catching up after 150 s on a busy host, as were those of 0.2.0. Both progressed steadily, and answered `HINTED` meanwhile.
- On overloaded cores, 120 of 2,000 pipelined reads once failed just after `status --wait` had passed for a rolled-back node.
- After a forced removal, deletes were twice not collected within 120 s on 0.2.0, and one run of `added_node_revives_orphans.py` on this release timed out early. `watermark_after_forced_removal.py` showed no stall in 9 removals, and 200 simulated ones collected every key within 24 s.
- 160 Java writes with a writer failed in one of seven isolations of a node. The client's retries changed afterwards.
- At a load average of 110, `password_rotation_fails_writes.py` failed 21 of 1,600 writes, shed or timed out, and `java_example_keys_depend_on_locale.py` was inconclusive after a failed range read.
- A restore into a mixed cluster once kept a replaced value. A coordinator of 0.2.0 drops the backup's floors ([BK-6](bugs/BK-6.md)), which would explain it.
- Two nodes that are cut off together also list themselves first, and redis-py's reads kept failing ([CL-10](bugs/CL-10.md)). They send the Java client no notice, since each has a usable peer.
- At a load average of about 110, `multi_get_retries_overload_client.py` refused 6,654 reads, and also shed reads before its fault. It passed at about 95. `large_multi_get_fails_keys.py --many-tags` and `multi_get_fails_beside_isolated_node.py` were each inconclusive once.
- At a load average above 60, `unobserved_rollback_discards_writes.py --unrecorded` failed 111 of 1,000 pipelined reads on 0.4.0, with `OVERLOADED` or `UNAVAILABLE`. No key was absent.
- A half-close over TLS 1.2 dropped outstanding replies. TLS 1.3 kept them.
- With one node's disk reads blocked, a backup of 3 s was half done after 80 s, and that node's replacement was unfinished after 70 s.
- With saturated CPUs and a grace period of 5 s, `COPIES_MISSING` persisted and the watermark stopped.
- With `peer.window_requests=4`, two lower sequences got `UNAVAILABLE` instead of `SUPERSEDED`.
- YCSB failed 2 updates when a node was killed, and 4 with 128 threads on one record.

**By reading**

- If every peer with a stamp clock is erased after a node got only an overdue sample, that node may need a restart ([VE-47](bugs/VE-47.md)).
- A nearly full node scans its whole index once per damaged segment.

**From the simulation**

- With 60 nodes, `LaggingStampTest.nodesWhoseClocksStepApartAcceptEachOthersWrites` fails its write if only the clock requests are lost. Untried members probably count as usable ([VE-42](bugs/VE-42.md)). One real connection carries both messages.
- Every node of the random simulation is a seed, and so is connected to all others. Only `LargeClusterClockTest` runs the clock rules without that.

## Leads of 0.4.1

All come from independent testers (models) or from seeds, and none is confirmed.

- The client of 0.2.0 still gets CL-64's unknown outcome.
- In `SaturatedLoopTest`, hints are not deleted while two of their owners stay cooled down, although all owners confirm offers ([CK-11](bugs/CK-11.md)).
- A cluster with members of 0.4.0 was not `HEALTHY` 60 s after random faults, once and without a control. Its copies were equal at 89 s. [TI-3](bugs/TI-3.md#status-on-saturated-cores) has similar runs, which were slow but not stuck.
- Under a leader of 0.4.0, a restoration's target stops at 80%, discards its copy and starts again without a pause.
- A restarted replica with free space may stop purging while its peer continues. One whose partners are dead and full has no source for its purge.
- On a slow network, contexts reach 30 KB, which may exceed the header limit of an HTTP client.
- A saved cursor may expire if two replaced nodes then restart 16 times each. A link may miss a standby's return to memory snapshots of all nodes that were taken while its probe failed ([BK-69](bugs/BK-69.md)).
- The `host run` of 0.4.0 cannot start a directory whose node was renamed to `NAME.2`.
- Reads failed without a fault in three earlier runs: in read-backs, after `status --wait`, and with `KV.LOCAL` on one node. [TI-18](bugs/TI-18.md) and [CL-74](bugs/CL-74.md) give such errors under a checker's load. The failure after `status --wait` did not repeat. [The promise check](promise-check.md) has the runs.
- In the script of [ME-46](bugs/ME-46.md), the key count still rose by 750 a second after the watermark had resumed.
- Once, on a host at a load average of 130, 177 of 500 reads got `UNAVAILABLE` just after `dead_host_cannot_be_replaced.py` had seen `HEALTHY`.
- Two promise checks with TLS reported 29 and 44 late RESP writes. Their pauses were not declared with `--outage`. The 3 samples of each run went to a node during its pause, and the rest were not examined.
- One range read of 0.4.0's Java client timed out during a cold ramp, with no fault. It was not repeated.
- While the only upgraded node is down, a new client's feed is `UNAVAILABLE` although two old nodes have a quorum. [FE-24](bugs/FE-24.md) names that cost, and `docs/change-feed.md` only implies it.
- `weir status` shows a restored node that reaches only the leader as `joining`.
- Read errors for 4 s on 2% of a node's reads made it absent for over 15 s, so it was restored. The default timeout would hide that.
- During additions and removals, an HTTP write to a leaving node got `UNAVAILABLE` for too few copies, and a lower sequence through the proxy got an unknown outcome. Neither was traced.
- [ME-66](bugs/ME-66.md) was not tried with a changed host identity, or with three hosts that become two and then three.
- Under random reboots of 4 nodes, 31 values were shown up to 35 s after their TTL. Their lags fit [VE-83](bugs/VE-83.md), but the log does not decide each value.
- [BK-74](bugs/BK-74.md) was not tried on real processes with a forward clock step during a backup, a resumed increment or a link.
- One tester only read the fixes for the rollbacks of [BK-36](bugs/BK-36.md) and [BK-69](bugs/BK-69.md), and for [BK-71](bugs/BK-71.md). A probe that misses one replica of a page just before a rollback of all disks may not expire.
- By reading, a marker that was written during its backup ([BK-57](bugs/BK-57.md)) also has no copy time if an expired successor was collected, or if another cluster's write replaced its version.
- By reading, `SourceCheck` ([ME-77](bugs/ME-77.md)) misses a source that has resumed a memory snapshot, since that keeps its lineage.
- On saturated cores, 7 reads got `UNAVAILABLE`, and the 3 printed ones went to a node 1 to 2 s after it had joined. They ended together after 1.3 to 1.9 s with a timeout of 1.5 s, which shows a late event loop. Without CPU time, all 10,000 reads of `StartupTest.addedNodeAnswersEveryReadFromItsFirstRing` succeed. What delayed the loop was not traced.
- With extreme storage settings, two clusters took 47 and 53 s to become `HEALTHY` after random faults.
- With `request.timeout_ms=150` and an admission limit of 48, a cluster stayed at `WRITES_FAILING` and `READS_FAILING` after its faults. It had no control.
- A standby with three nodes of 0.4.0 and one of 0.4.1 still had `COPIES_MISSING` 70 s after a disk loss, once, on a busy host. Its catch-ups counted up to 7,159 keys for about 780 stored ones.
- While a node was down, `node remove` of another planned a transfer to it. `TRANSFER_STALLED` did not name the dead target as the cause.
- `weir status` showed two healthy new nodes as `failing` for up to 3 s after `host add`.
- The `weir backup` of 0.3.0 fails with a decode error on an upgraded cluster, as on 0.4.0, and advises a `--resume` that fails too. It is not promised to work.
- The last two testers ran no memory snapshots, wall-clock steps, backups of a standby, links with `--slots`, or the runbook's procedures for slow and full disks, moved nodes and a lost metadata quorum.
- By reading, `recordLostPartner` ([ST-33](bugs/ST-33.md)) omits the partitions of which both nodes are replicas, and a catch-up under an exclusion omits that partner. Their `HINTED` writes may get no loss record. One run did not reach the exclusion.
- By reading, `lostPartners` is not saved, so a restart directly after an acknowledgement may raise that `DATA_LOSS` again.
- By reading, `checkEarlierReleases` takes a rebooted partner whose disk probe fails for lost. A full disk may cause that.
- The cause of [ST-52](bugs/ST-52.md) held for any node without partitions, such as one restored for a full or failing disk. The fix applies to those too, but was run only with a leaving node.
- Skipped writes were not tried with large values, a replica's full disk on real processes, a backfill beside a dead replica, discarded unsynced writes, or continuous load with a history checker.
- Under random reboots and partitions of 5 nodes of 0.4.1, one of nine batches was shown 12 s after its TTL. Two cut-off nodes had acknowledged it, and both rebooted before they rejoined, for about 10 s and 30 s. No node kept running. By the logs, that is the [limit of a second stop](../weir-core/README.md#indistinguishable-histories) ([VE-12](bugs/VE-12.md)): the shorter stop and up to 3 s of unsaved time give the 12 s. It had no control.
- The same script showed values late by 17 s with a member of 0.4.0, by 34 s in an upgrade from 0.3.0, and by 3 s in one from 0.4.0. None was traced.
- [VE-87](bugs/VE-87.md) was only read by its tester, whose upgrade from 0.4.0 had an old disk but no hinted delete. That tester did not try over 8 timelines with writes that one node lists, hypervisor pauses, or old disks with 0.4.1 alone.
- By reading, a backup takes a write-back that [VE-89](bugs/VE-89.md) refuses for one that a full disk refuses. It reads all replicas once more, but could still export a late marker without the restart that followed that read.
- By reading, the last request of [BK-82](bugs/BK-82.md) can report a backup as incomplete although all its pages are written.
- Two writes without a `WRITER` in a new proxy's first batch failed before any fault, once, at a load average of 140. It may be [VE-57](bugs/VE-57.md).
- Eight consumers of keys with 720 writers get a sixth of 0.4.0's pages, also without the changes for [TI-19](bugs/TI-19.md).
- `weir backup --host A,B,C` answers "Malformed IPv6 address".
- By reading, `weir changes` does not print which pages are caught up, which its consumer needs for the rule on expiry. A page of a 64 MiB key may exhaust the heap of `changes`, `scan` or `export`.
- By reading, a pause counts as uptime for the change log's retention, and two gaps may expire a `START` scan whose cursor was created while view epochs differed.
- A leaving node with skipped last copies raised `DATA_LOSS` and stayed a member ([ST-52](bugs/ST-52.md)). In two runs, its restart with readable blocks then timed out; in one it answered no `PING`, perhaps because it had finished its removal and exited. The return of its writes is unverified.
