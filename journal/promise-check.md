# Promise check

The simulator and the benchmark's checker were written with the code, and can share its blind spots. This check started from
the documents alone and used only `bin/weir`, RESP, HTTP, redis-cli and curl. It ran on 16 shared cores with a load average
of up to 100, so it says nothing about latency or promise 4.

## The interface, on dc1807a

Scripts went through the operator and cluster commands, their JSON and exit statuses, restarts with intact, old and empty
directories, RESP2 and RESP3, pipelines, every limit, malformed frames, the HTTP API and bad startup input. They found no
lost data and no wrong value, and seven defects. [Bugs found](bugs-found.md) has each fix and its test.

| Defect | Before | After |
|---|---|---|
| A pipeline of `KV.PUT` and `GET` on one key | 2,730 of 3,000 writes refused | None |
| A bulk load on a cold node | Partly refused | Slowed |
| A header that declares an oversized request | No reply until the whole payload | `TOOLARGE` at once |
| `repair verify` during a rebalance | Failed on agreeing replicas | Repeats in the newer ring |
| `cluster start` after `node remove --force` | Failed after 120 s | Starts in 9 s |
| A node with another cluster's directory | Kept running | Exits after 5 s |
| `--set foo=1` | A syntax error | Names the unknown setting |

The tests of the first, second and fourth fail with the fix reverted.

For the first, limiting the depth of a key's queue was considered and not built: a pipeline without a quorum would then take
one deadline per batch.

## Histories under faults

Each run of [the checker](../tools/promise-check/README.md) injects all eight faults. The seed fixes their order, not the
timing. "Short grace" is `tombstone.grace_ms=30000`, which lets tombstones be collected within the run.

| Build | Seed | Nodes | Acknowledged writes | Reads | Promises 1, 2, 3, 6 | Promise 5: last of 2,000 errors |
|---|---|---|---|---|---|---|
| First version of the pipeline fix | 1 | 5 | 36,235 | 42,829 | pass | **3.60 s: fail** |
| | 2 | 3, short grace | 52,730 | 64,397 | pass | 1.97 s |
| Second version | 3 | 4, short grace | 43,343 | 50,934 | pass | 1.62 s |
| 2d9c972 | 1 | 5 | 40,453 | 47,887 | pass | 1.57 s |
| | 5 | 6, short grace | 44,758 | 52,732 | pass | 1.61 s |
| e20c41d | 6 | 5 | 46,697 | 54,260 | pass | 1.62 s |
| | 7 | 4, short grace | 44,287 | 51,891 | pass | 1.62 s |

The first version of the fix read past a stalled window after 400 ms, and gave those commands a whole new deadline. With the
100 ms tick, that left no margin under 2 s. The second waits 300 ms and charges that wait to their deadline. This explains
1.97 s, but not all of 3.60 s; that run was at a load average near 100, and the delay did not recur.

The first workload was too weak during pauses: every client soon waited on the paused node, and one fault saw only 300 writes.
From the third run on, two thirds of the clients avoid paused nodes.

One more run, at `7861181` with the spare copy on by default, passed promises 1, 2, 3, 5 and 6 over 42,450 acknowledged writes.

## The second check: several machines

This one also started from the documents. Weir's source was read only after a violation, to find its cause.

### What the first checker missed

| Weakness | Now |
|---|---|
| A convergence pass that succeeded after 60 s still passed, and client reads went on until the cluster was healthy | Each copy has its own time, and reads stop when the faults end |
| Promise 5 was timed only on an isolated node | Also on every open-loop write |
| Values of 10 bytes, at a few hundred writes a second | 1 KB, compared in every byte, at up to 20,000 a second |
| A run with no successful read or no ring passed | It is inconclusive, which fails |
| No key was written after its tombstone's collection | Two clients do only that |

`--doctor` makes 17 edits to a real record. All were reported, each by the expected check.

### Runs

All have `tombstone.grace_ms=20000`. "Before" is 9b81666, and "after" adds the fix below. The machines are 7 virtual machines of 2 cores and a
client of 8, linked by tunnels that use their cores. The local runs shared 14 busy cores. "Copies" is when the last one had been read, which is an upper
bound on convergence.

| Build | Where | Faults | Open-loop writes acknowledged | Restarted writers | Copies | Result |
|---|---|---|---|---|---|---|
| Before | 5 local nodes | All 8, seed 1 | 380,379 | 628 | Never | **37 keys wrong, 10 for good** |
| After | 5 local nodes | All 8, seed 1 | 176,251 | 361 | 9 s | Pass |
| After | 4 local nodes | All 8 twice, seed 2 | 297,977 | 659 | 14 s | Pass |
| Before | 4 local nodes | Triple for 21 s, 1,000 writes/s | 67,290 | 120 | 9 s | Pass; p99 41 ms, baseline 29 |
| Before | Machines | Triple, 20,000 writes/s | 4,318,248 | 216 | **63 s** | **p99 56 ms**, baseline 39; all accepted |
| After | Machines | Triple, 10,000 writes/s | 1,545,851 | 239 | 25 s | Pass; p99 45 ms, baseline 41 |
| Before | Machines, TLS | 8 minutes: 9 power losses, pauses, partitions | 3,729,950 | 598 | 44 s for the open-loop keys | **8 keys wrong, 1 for good** |
| After | Machines, TLS | 230 s: 5 power losses, pauses, partitions | 1,623,983 | 206 | 23 s | Pass |
| After | Machines | Power loss on all at 20,000 writes/s; one destroyed and removed by force | 2,916,246 | 120 | **96 s** | Nothing lost; **promise 3 missed** |

The partitions were two-way, one-way, on single links, or let a node accept connections but not open any. The backup and the three `DATA_LOSS`
cases passed in all 6 runs that had them: the local ones and those with TLS. No write waited over 2 s on a node that answered `PING`.

### Findings

**Acknowledged writes were lost.** Every wrong key had a writer that restarted at a lower sequence just after its tombstone was collected. The write
got `OK`, one read showed it, and later reads did not. A replica that lacked the tombstone had stored an earlier, refused attempt, and that renewed the
tombstone's vector entry on this replica alone. [The watermark](watermark.md#replicas-collect-at-different-moments) has the fix and what remains. The random
simulation had not found it.

**Promise 4 was missed at 20,000 writes/s on 6 machines.** The baseline of 39 ms is not "well under 50 ms", as the guarantee requires, and it includes the
tunnels and the Python client. The miss was not diagnosed.

**The 63 s of that run show neither a miss nor a pass of promise 3.** The client's 8 cores were saturated by reading 2.7 million copies, and no copy was wrong when it was last read.
The late ones that were printed were on the joining node, whose transfers ran meanwhile.

**Promise 3 was missed after the forced removal.** Six servers were frozen within 3 s, five of them within 51 ms, and lost their unsynced data; the seventh was
destroyed. The six restarted under the full load, and refused 273,660 writes as `OVERLOADED` during the run. Of the lost node's 109 replicas, 100 had not moved after 43 s,
and all had after 90 s. The backlog was about 280,000 keys, far below the 2 million that the guarantee names as its limit. That figure is for catch-up; transfers have a
lower rate, and the JVMs were cold. The guarantee now says so. The record does not show whether the surviving replicas alone converged in time.

At 43 s, `weir status` also reported 12 transfers as `TRANSFER_STALLED`, for 5 to 16 s, and advised an abort or a force. All finished with no command. Not diagnosed.

## The third check: the final code

The runs used 2e78a68, or 4c50056, which lacks only the fix under [Review](#review-of-the-two-collection-fixes). The machines were as above, and
the local runs had one virtual machine of 8 cores to themselves. No run was repeated on the same build.

| Build | Where | Faults | Open-loop writes acknowledged | Restarted writers | Copies | Result |
|---|---|---|---|---|---|---|
| 4c50056 | 5 local nodes | All 8, seed 1 | 163,744 | 346 | 11 s | **1 false `SUPERSEDED`** |
| 4c50056 | 5 local nodes | All 8, seed 11 | 157,225 | 275 | 9 s | **2 false `SUPERSEDED`** |
| 2e78a68 | 5 local nodes | All 8, seed 1 | 156,650 | 353 | 10 s | Pass |
| 2e78a68 | 5 local nodes | All 8, seed 12 | 139,579 | 279 | 9 s | Pass |
| 2e78a68 | 5 local nodes | Triple, 1,000 writes/s | 105,722 | 120 | 10 s | Pass; p99 15 ms, baseline 9 |
| 4c50056 | Machines | Triple, 20,000 writes/s | 4,319,413 | 225 | **74 s** | **p99 73 ms**, baseline 33; all accepted |
| 2e78a68 | Machines, TLS | 8 minutes: 9 power losses, pauses, partitions | 3,379,649 | 542 | **63 s** | **1 false `SUPERSEDED`** |
| 2e78a68 | Machines | Power loss on all at 20,000 writes/s; one destroyed and removed by force | 3,462,451 | 149 | **101 s** | **Promise 3 missed**; 342,332 writes `OVERLOADED` |

No quorum read lacked an acknowledged write, or had a stale or invented value. Promises 5 and 6 and `DATA_LOSS` passed in every run, and the backup in all 5 that had one.

**A restarted writer was refused after Weir had accepted it.** In 4 cases, a quorum read showed the lower sequence, and the writer's next one got `SUPERSEDED`.
Three came while a disk was rolled back and another node was paused; those writes appeared in later reads. The fourth came 1 s after the restart, in the run with partitions.
The likely cause, from the code: a replica with an older watermark still has the tombstone and refuses, and the coordinator reports that when the other two cannot form a quorum.
2e78a68 does not touch it, so the two local passes on that build do not show a fix. It was [reproduced and fixed later](watermark.md#when-a-refusal-is-conclusive).
At 04e1063, the local scenario passed every check with seeds 1, 11, 2701 and 2702, which had 460, 409, 360 and 364 restarted writers. Two runs shared the 8 cores at a time.

**Promise 4 was missed again at 20,000 writes/s.** The sick node's clients moved to other nodes. Two coordinators then took 270,000 and 292,000 writes, with a p99 of
69 and 113 ms; three took about 210,000, with 41 to 43 ms. The p99 was over 50 ms in 23 of the 31 intervals of 2 s, so this is not only the start of the fault.
No CPU profile was taken.

**The 63 s and 74 s show neither a miss nor a pass of promise 3.** The checker reads a wrong copy again only after its whole first pass, which took about 60 s for 2.4 million copies.
In the 8-minute run, the 22,545 late keys had all been written in the last 20 s of the faults, which ended with a partition, and were right when read again.
In the triple fault the late copies were on the joining node (110,566), the sick node (21,352), and a node whose first pass was still running (9,175).

**One "lost write" in the triple fault was the checker's.** The write was in flight when the reading process forked, so that process took any copy as final, and read
a node that was giving up the partition. All three replicas of the final ring held the value. Writes that begin after the faults and are in flight at the fork are now left to the final quorum read; the runs on 2e78a68 had that change.

### Why the forced removal is slow

The backlog is not the cause. Each survivor held about 245,000 keys, and so had to receive about 41,000, or 42 MB. The transfers waited for the background scheduler.
Times are from `node remove --force`, about 5 s after the servers came back.

| Time | Replicas to move | Transfers open | Idle for 5 s or more | Transfer bytes on s0 and s4 | On the other four | Loop lag on s0 and s4 |
|---|---|---|---|---|---|---|
| 10 s | 109 | 34 | 7 | 3 and 2 MB | 2 to 7 MB | 5 and 3 ms |
| 28 s | 109 | 46 | 11 | 10 and 9 MB | 10 to 70 MB | 16 and 6 ms |
| 46 s | 108 | 57 | 22 | 17 and 15 MB | 31 to 135 MB | 40 and 26 ms |
| 55 s | 95 | 67 | 30 | 20 and 18 MB | 79 to 172 MB | 16 and 13 ms |
| 64 s | 77 | 56 | 21 | 37 and 21 MB | 111 to 212 MB | 7 and 12 ms |
| 73 s | 63 | 45 | 0 | 157 and 96 MB | 150 to 269 MB | 6 and 6 ms |
| 91 s | 0 | 0 | 0 | 278 and 228 MB | 165 to 306 MB | 4 and 3 ms |

The bytes are what the scheduler charged, as source and as target.

- For 60 s, s0 and s4 moved 0.35 MB/s, which is no more than the floor. Their loop lag or write latency was often over the 20 ms limit. The other nodes were as slow for the first 15 to 40 s.
- The nodes then used 0.8 to 1.1 cores, against 0.6 before the fault. They had cold JVMs, the load of 7 nodes, and the checker's reads of 1.7 million copies. These three were not separated.
- Once the lag fell, s0 and s4 moved about 10 MB/s, and the remaining 77 replicas took 27 s.
- An idle transfer gives up its slot, so up to 67 were open and shared the floor. That explains `TRANSFER_STALLED`, on up to 32 at once, and its advice to abort or force does not help. Seven reached the 30 s timeout and were planned again.
- The survivors had 8 divergent time buckets at 61 s and none at 67 s. Current writes can cause those too, so this does not show that they met the 60 s.

Since fixed. The floor was only part of the cause: see [the scheduler's journal](background-scheduler.md#recovery-on-a-node-that-is-short-of-cpu-time).

### Review of the two collection fixes

The review covered 5b2f1b5 and bb7bcbf. The merge of a writer's entry is now the maximum of (sequence, time), so it is still commutative, associative and idempotent.

It found one bug, reproduced in the simulator and fixed in 2e78a68: a replica kept a replaced value for good. [Bugs found](bugs-found.md) has it as its last entry on collection.
600 simulator seeds pass with the fix.

One limit was reasoned, not reproduced. A lower sequence that is stamped more than 4 s after the writer's delete can return, if a hint keeps it until the tombstone
is collected. The data model already allows that for an old write that is sent again.

To see whether the shifted test boundaries still test anything, 11 rules of collection, repair and replay were each disabled or reverted. Ten then failed at least one test.
Reverting the merge of 5b2f1b5 failed none, because that commit's other rule hides it in `CollectionLagTest`. `KeyStateTest.lowerSequenceDoesNotRenewVectorEntryInEitherOrder` now fails on it.

## A faster read-back

The first reader visited all nodes in one pass, in threads, and read wrong copies again afterwards. Now each node has its own queue, with the oldest writes
first and an eighth of each batch for repeated reads. A batch is parsed from memory, and child processes, the generators too, run without Python's cycle collector.
`--doctor` reported all 16 edits to a local record without a backup.

Promise 3 then passed in four of four triple faults on machines, with 2.6 to 2.7 million copies: the last was read after 51.6, 55.4, 57.5 and 59.1 s.
The guess that Python set the rate was wrong, or is wrong now: each of the 5 readers used 0.35 cores, and 3.5 of the client's 8 cores were idle. The rate
barely rose, so the gain is from the order. The margin is small, and these times are only upper bounds on convergence.

## The triple fault with RESP clients

**Promise 4 is still missed on these machines.** Spreading the sick node's clients evened the load, but these runs show no gain in p99: the best one had the old slot table.
The change stays because it lowers the busiest coordinator's load by 13%, and costs nothing on a healthy cluster.
There are 6 servers and a spare, of 2 cores each, and 5 generators send 20,000 writes/s. The runs are in order.

| Slot table | Build | Baseline p99 ms | Fault p99 ms | Busiest coordinator: writes/s, p99 ms | Worst coordinator: writes/s, p99 ms |
|---|---|---|---|---|---|
| Second replica | acaedfa | 32 | **58** | 4,954, 74 | The same |
| Second replica | 26a7b20 | 50 | **52** | 4,897, 47 | 3,288, 68 |
| Least loaded | bf851ef | 35 | **85** | 4,361, 56 | 3,815, 124 |
| Least loaded | bf851ef | 34 | **53** | 4,263, 51 | 3,288 and 4,136, 60 |
| Least loaded | bf851ef | 33 | **53** | 4,270, 49 | 4,174, 72 |
| Second replica | bf851ef | 36 | 45 | 4,910, 47 | The same |

The second and last runs had no read-back, and the last reverts only the slot table. The nodes had no ahead-of-time cache. A file copy to the servers may have disturbed the second baseline. Three more runs were cut short by a wrong schedule, and have no result.

### Where the CPU time goes

| Cores on a healthy node | Baseline | Fault |
|---|---|---|
| Event loop | 0.26 to 0.44 | 0.35 to 0.44 |
| Repair scans | 0.02 to 0.04 | 0.10 to 0.14 |
| C2 compiler | 0.04 to 0.07 | 0.05 to 0.06; 0.16 to 0.30 around the start, in another run |
| The tunnel's two processes | 0.44 to 0.51 | 0.46 to 0.51 |
| Kernel workers, for the tunnel and the disk | 0.20 | 0.19 |
| Stolen by the host | Up to 0.10 | 0.03 to 0.18 |
| Idle | 0.48 to 0.85 | 0.44 to 0.54 |

- **The sick node's clients moved unevenly.** Its ranges went to their second replicas, so one coordinator got 48% more writes, and in the first run its p99 was 74 ms against 40 to 46 ms for the
  lightly loaded ones. Each range now goes to its least loaded replica, and the largest increase is 30%. An even spread would give 20%, but one node shares none of those ranges.
- **The first seconds are the worst.** The p99 of the first 2 s was 54 to 202 ms. In one run, a coordinator's median reached 168 ms 1 s after the start, while C2 was busy.
- **A slow machine sets the rest.** The worst coordinator often had the least load, and was already the slowest in the baseline. With one replica cooled, a write waits for every delay of the other two.
- **Packets are at the batching floor.** A node sent about 3,300 packets in 330 passes a second: one for each of 10 connections. Sending took 10 to 12% of the loop's profile, which had no hot spot.
  Batching was off in about 4% of the samples. Retransmissions were tail loss probes, nearly all spurious.
- **The client is not the cause.** Each generator used 0.3 cores, and 5 of 8 cores were idle. Collection pauses on the servers took 2 to 20 ms, every 3 s.

### Options

One fault of 130 s, with the new slot table, changed the option every 5 s. Its first 8 s are left out. Each row has 4 or 5 intervals.

| Option | p50 ms | p99 ms | p99 of each interval |
|---|---|---|---|
| None | 15.3 | 36.2 | 32 to 44 |
| Batching interval of 4 ms | 19.7 | 38.8 | 35 to 42 |
| 2 ms, without trials and on idle nodes too | 14.6 | 34.4 | 29 to 41 |
| Compiler, scan, checkpoint and compaction threads at nice 19 | 14.4 | 34.0 | 25 to 37 |
| Routine work at its floor | 13.0 | 33.9 | 25 to 44 |
| 4 ms, nice 19 and the floor | 18.3 | 30.2 | 28 to 34 |

No single option gained more than the noise, so none was kept. Not tried: moving ranges away from a node that is busy but not cooled, and a shorter hedge delay once the spare copy is durable.

The three runs with the new slot table refused 3,703, 23,269 and 7,106 writes as `OVERLOADED`, and the first and last runs none. In the first two, most came within 12 s of healing, when the read-back,
catch-up and transfers coincide. The builds also differ in how they shed input and limit recovery work; the cause was not isolated.

## The fourth check, on 3aeb183

With the ahead-of-time cache, three triple faults passed: p99 46.5, 49.6 and 39.4 ms, against baselines of 34.2, 37.9 and 31.0 ms.

### Refusals after healing

Those runs refused 3,105, 0 and 2,578 writes. The refusals took about 0.53 s, and `weir_client_shed_requests_total` counted all of them: unordered input
is shed after 500 ms. Input gets 1 ms per loop pass, however long the pass is. Catch-up, transfers and the read-back slowed the refusing nodes from
about 350 passes a second to about 100. That budget predates the suspected changes to shedding.
A budget of a quarter of the wait, from 1 to 5 ms, refused none in one run at 92 passes a second (p99 42.7 ms).

### A deleted value came back

The run with TLS had `tombstone.grace_ms=20000`. All three replicas of one key ended with a low sequence that an `OK` delete had replaced.

| Seconds | Event |
|---|---|
| 0 | The delete gets `OK`. A one-way partition is in force, and a replica is paused just after. |
| 1.2 | The writer sends a lower sequence, and times out. Its retry is `HINTED` at 4.2 s. |
| 13.3 | The paused node resumes, with its peers cooled. The surviving version has this timestamp, so it is the first attempt. |
| 33 | Another node is killed for 12 s. |

The cause, reproduced in the simulator: a crash may undo `Store.removeIfUnchanged`, but the hint horizon counted a hint as gone once it was removed.
The killed node's last horizon would be at about 13 s: above the tombstone, and just below the hint. The replicas then collect the tombstone,
the restart restores the hint, and the seal admits it.

A removed hint now counts until a checkpoint covers its removal, which delays collection by at most one checkpoint interval. Logging each removal would
add a record for every hint, and a checkpoint in every horizon round would triple the checkpoints. Neither would cover a disk restored from a backup,
which can bring back such a hint too (reasoned). Collecting a whole grace period below the seal would, at twice the retention; it was not built.

### Two more runs

- A power loss on all nodes at 20,000 writes/s, with one removed by force, **failed promise 3**: 161,691 of 1,861,878 copies were read late, the last after 73.9 s. It refused 304,538 writes as `OVERLOADED`.
- The local scenario with a backup passed every check with seed 2801, on 3aeb183 plus the transfer change of 5bf2344.

## The fifth check, on c069cf2

This build has both fixes of the fourth check. Each server trained its own ahead-of-time cache, and none logged it as missing.
No write was lost, no value was invented and no read was stale. Promises 5 and 6 and `DATA_LOSS` passed in all three runs, and the backup in the first. No triple fault was run.

| Run | Writes/s | Copies | Read after 60 s | Last read after | `OVERLOADED` | Restarted writers |
|---|---|---|---|---|---|---|
| TLS, 480 s: 1 power loss, 6 kills, 6 pauses | 6,000 | 2,410,683 | **93,853** | 81.4 s | 0 | 53 |
| TLS, 190 s: 3 power losses, 3 kills, 3 pauses, 2 partitions | 6,000 | 1,034,274 | 0 | 23.3 s | 0 | 70 |
| Power loss on all; one node erased and removed by force | 20,000 | 1,684,575 | **43,128** | 65.2 s | 32,598 | 120 |

**The first run did not follow its plan.** The fault injection was interrupted, so the node that lost power stayed down for 406 s, until 31 s before the cutoff, and there was no partition.
A node that is down holds back collection, so the run says little about the hint fix. The second run added the missing faults. It is short, and the bug appeared
once in 5 minutes, so the simulator's regression test remains the evidence for that fix. The same interruption ended a first attempt at the third run before its fault, with no result.

**No copy was behind when read after 60 s.** Such a copy is not read again, and would be reported as a lost write. In the first run, all late copies were on one node, and not the one that had been down;
why it was read slowly was not investigated. In the third run, `weir transfer list` showed transfers 57 s after the removal and none by 65 s, so the removal itself has no margin.
Its refusals all came within 30 s of the removal, 5,379 of them before it.

### A SUPERSEDED that the checker cannot explain

The first run reported one `false SUPERSEDED`, for a delete that began 0.2 s after a paused node resumed.

| Seconds | Event |
|---|---|
| 0 | A writer sends the delete. |
| 0.455 | Another client's quorum read lacks that writer's value, which only the delete replaces. |
| 0.460 to 0.480 | That client writes with the read's context, and gets `OK`. |
| 0.600 | The delete gets `SUPERSEDED`. |

A context holds the whole version vector, so the second write replaced the tombstone, and a replica that got the delete after it had to refuse. The answer is therefore correct.
This is reasoned from the record and the code, not reproduced. The checker records only a context's values, so its rule never finds a context that replaces a delete. The rule is unchanged.

### The input budget under overload

Three nodes of one core each ran on one virtual machine, with 3aeb183's budget of 1 ms or that of c069cf2. The rows are in order; a third round was not run.
Each cell has the accepted writes/s and the slowest reply. The last three columns are `benchmarks/flood`.

| Budget | `weir bench`, 700,000 offered | 50 × 32 | 1,000 × 256 | 2,000 × 512 |
|---|---|---|---|---|
| New | 66,717; 1.15 s | 33,496; 0.13 s | 31,859; 1.06 s | 14,226; 1.49 s |
| 1 ms | 102,058; 1.45 s | 39,033; 0.09 s | 33,052; 1.02 s | 30,775; 1.20 s |
| New | 103,133; 1.10 s | 47,143; 0.08 s | 39,083; 1.16 s | 21,739; 1.98 s |
| 1 ms | 95,961; 1.13 s | 57,082; 0.09 s | 60,013; 0.92 s | 51,326; 1.14 s |

The machine's speed drifted: the 50 × 32 rate rose with every row. Even relative to that rate, **the new budget was worse at 2,000 × 512** in both rounds:
42 and 46%, against 79 and 90%. Its slowest reply came within 0.02 s of promise 5's limit.

Keeping the 1 ms budget while 128 or more connections wait was tried and dropped. With four one-core clusters on one disk and no ahead-of-time cache, 2,000 × 512 accepted 10,500 and 13,400 writes/s with that rule,
against 12,700 and 17,500 without it. The first bursts' slowest replies took 1.52 and **2.05 s**, against 1.69 and 1.92 s. So the loss above was not confirmed, and promise 5 has no margin in that flood with either budget.

## The sixth check: markers, ranges, clones and the direct path

This check again started from the documents, and Weir's source was not read. The machines were 13 virtual machines of 2 cores and two clients of 4,
linked by tunnels that use their cores. Their hosts withheld 3 to 20% of the CPU time, so every time below is noisy. All runs have `tombstone.grace_ms=20000`.

### Changes to the checker

| Before | Now |
|---|---|
| The workload labelled restarted writers, and an `OK` that the next read missed was only counted. | The rules derive each write's retention from the data model. A lower sequence that gets `OK` after it must stay. |
| A rollback waited 7 s, because the guarantees excluded shorter ones. | The snapshot is 0.5 or 4 s old, and is taken while another node is paused. |
| A request whose connection was refused had an unknown outcome. | It must never be stored. |
| A delete that a concurrent context covered was a false `SUPERSEDED`. | A context write that began during the delete explains it. |
| Only RESP clients | Half of the traffic calls the Java client through a loopback RESP server, so one recorder and one set of rules serve both. |
| 12 closed-loop clients recorded 368 writes while one node was erased and another paused, because reads without a quorum blocked them. | 48 slower clients recorded about twice as many. |
| Promise 3 was timed with reads of whole values, which measured the checker. | It is timed with `KV.LOCALSEQ`. A second pass, after the load stops, compares the bytes of every copy. |

`--doctor` made 19 edits to a local record with a backup, and the expected check reported each.

### Runs before the last fixes

| Build | Where | Faults | Open-loop writes acknowledged | Last copy read after | Result |
|---|---|---|---|---|---|
| 3a5ba05 | 5 local nodes | All 10, seed 1 | 69,361 | 9 s | **4 false `SUPERSEDED`** |
| 3a5ba05 | 12 machines, 40,000 writes/s | 3 power losses on all | 9.0 million | 52 s | Nothing lost; **2,069 copies unread in the second pass** |
| 795735b | 12 machines, 8,000 writes/s | The mixed schedule | 5.6 million | 55 s | Nothing lost; **48 reads missed a value; 1 false `SUPERSEDED`** |
| 4bb068e | 5 local nodes | All 10, seed 1 | 67,849 | 10 s | Pass |
| 4bb068e | 12 machines, 40,000 writes/s | Triple | | | **Inconclusive: the warm-up repair did not end in 300 s** |

The mixed schedule starts on the previous release, with that release's Java client on one client machine, and upgrades all nodes under load. Then come
kills and pauses of two nodes, clock steps of 2 days and 2 hours on 2, 9 and all nodes, a rollback between two pauses, a clone, two full disks, three unsafe
removals, the replacement of a destroyed node, and partitions with a client on each side, with clients that reach both sides, and in one direction.

**A displaced node refused writes from its stale copy.** A writer restarted below a forgotten delete and got `OK`. Its next sequences got `SUPERSEDED`, but only
through a node whose name a clone had taken. That node still had the delete and an old horizon. Fixed in 7a61951.

**Wrong clocks hid values from before a restart of all nodes.** While every clock was 2 days fast, 48 quorum reads missed values that had most of their one-hour TTL left.
All were written before the upgrade, and all were on every replica at the end. No later value was hidden. The guarantees name this exception; the checker still reports it.

**Recovery from a power loss missed its 10 s.** The p99 fell under 150 ms 31 to 49 s after the processes started. Ports opened after 4 s, and 95% of the answers were
`HINTED` until 20 s. The evidence in `/dev/shm` was deleted by hand, since the simulated power loss keeps it.

**One node answered `KV.LOCAL` with errors for 18 s** of the second pass, with no other load, and the pass's 60 s ran out. The first pass had confirmed those copies, and the
quorum reads were right. The checker did not keep the error text, so the cause is unknown; a stalled virtual disk would fit. It now prints the errors, and in later runs they were timeouts of disk reads.

**A full repair stalled the watermark.** One machine lost about 19% of its CPU time, and its background limit fell to 0.2 MB/s. Its copies were only 2 s behind, but the operator's repair
was 87% done after 5 minutes, and 9 nodes reported `WATERMARK_STALLED`. Starting it early in the ramp, on c122301, ended the same way. f77da21 addresses the watermark.
The scenario no longer waits for its warm-up repair, so later runs do not retest this, and their baseline may include that repair.

**Status did not name a disk that refused repair for lack of space.** It showed only `HANDOFF_FAILING` and `NODE_SLOW`.

The mixed run also reported 450 failed range reads. That was the checker's error: the previous release's client has no range reads.

### Runs on the last builds

| Build | Where | Faults | Open-loop writes acknowledged | Last copy read after | Result |
|---|---|---|---|---|---|
| afea016 | 5 local nodes | All 10, seed 2 | 71,165 | 11 s | Nothing lost; **3 reads of a superseded value** |
| afea016 | 12 machines, 40,000 writes/s | 3 power losses on all | 9.5 million | **Over 120 s** | Nothing lost; **promise 3 missed; 19 reads of a superseded value** |
| afea016 | 12 machines, 40,000 writes/s | Triple | 2.0 million | 38 s | Nothing lost; **p99 64 ms (Java) and 104 ms (RESP); 9 reads of a superseded value** |
| 2fa2d7a | 5 local nodes, 1,000 writes/s | Triple | 105,080 | 10 s | Pass; p99 36 ms (Java) and 47 ms (RESP) |
| 2fa2d7a | 12 machines, 8,000 writes/s | The mixed schedule | 3.2 million | 25 s | Nothing lost or hidden; **7 reads of a superseded value** |
| efba7ff | 5 local nodes | All 10, seed 2 | 68,627 | 10 s | Pass, with the narrower rule for `SUPERSEDED` |
| efba7ff | 12 machines, 40,000 writes/s | 3 power losses on all | 6.0 million | 48 s | Nothing lost; **11 reads of a superseded value** |
| efba7ff | 12 machines, 40,000 writes/s | One node down for 120 s | 7.7 million | 40 s | Nothing lost; **1 read of a superseded value** |

This mixed run was a quarter shorter and had one partition, of 15 s. Four of its nodes were killed during their migration.

**Recovery from a power loss still misses its 10 s.** On efba7ff, the p99 fell under 150 ms 41 to 44 s after the processes started. The last power loss came 10 s into the recovery from
the second, and the 60 s of promise 3 began 6 s after the last start. The previous release was not measured with this recorder, so its 22 to 28 s are not comparable.

**A write that got `SUPERSEDED` was read afterwards.** Every examined case came through the Java client, just as the key forgot a higher sequence. The likely cause is that one attempt
was stored and a later one refused. The client was not changed. The guarantees had said "never seen" and now name this case, so the rule now applies only to RESP clients.

**One slow machine delayed every node after the power losses.** It lost a third of its CPU time, and `weir train` had failed on it. After a reboot a copy counts only once it has synced from both
others, so 110 s after the last start every node was still catching up or slow, with 740,000 hints. About 1,550 copies were still behind at 120 s, and 17,162 on that machine timed out in the second pass.
The p99 stayed over 150 ms for 55 to 75 s. That machine was the spare in the later runs, so **they do not show that this is fixed**.

**The final read-back got `UNAVAILABLE` for up to a few thousand quorum reads in a run**, with no fault and no writes. It pipelines 400 reads of cold keys on each connection. Every repeated read succeeded; the cause was not investigated.

**The triple fault's baseline already missed the limit**, with 51 ms (Java) and 92 ms (RESP). The recorder sent 12,000 writes/s, all of which were accepted. `weir bench` sent the other 28,000, with a p99 of 53 ms over the whole run.

## The seventh check: provisional votes, the client's fallback and monotonic expiry

The machines were 12 virtual machines of 2 cores and two clients of 4, whose hosts withheld up to 16% of the CPU time. Each local run had a virtual machine of 8 cores.
73bcd98 is 6d75fe6 with two clock fixes. No rule of the checker was changed, and no run was repeated on the same build. `--doctor` made 19 edits to the record of seed 7101, and the expected check reported each.

| Build | Where | Faults | Open-loop writes acknowledged | Last copy read after | Result |
|---|---|---|---|---|---|
| 6d75fe6 | 12 machines, 40,000 writes/s | 3 power losses on all | 9.2 million | 55 s | Pass; **recovery missed its 10 s** |
| 6d75fe6 | 5 local nodes | All 10, seed 7101, with a backup | 219,491 | 14 s | Pass |
| 6d75fe6 | 5 local nodes, 1,000 writes/s | Triple | 107,378 | 11 s | Pass; p99 19 ms (Java) and 26 ms (RESP), baselines 16 and 25 |
| 73bcd98 | 5 local nodes | All 10, seed 7102, with a backup | 238,114 | 15 s | Pass |
| 73bcd98 | 5 local nodes | All 10, seed 7103, with a backup | 194,437 | 12 s | Pass |
| 73bcd98 | 5 local nodes, 1,000 writes/s | Triple | 107,190 | 11 s | Pass; p99 16 ms (Java) and 20 ms (RESP), baselines 12 and 19 |
| 73bcd98 | 5 local nodes | None, for 100 s | 116,104 | 10 s | Pass; **23 quorum reads got `UNAVAILABLE`** |
| 73bcd98 | 12 machines, 7,000 writes/s | The mixed schedule | 2.7 million | 20 s | Nothing lost or hidden; **174 reports of an expired value** |
| 73bcd98 | 12 machines, 8,000 writes/s | A split in halves; a partitioned pair that restarts once, with correct clocks | 981,843 | 9 s | Pass |

No run had a lost write, a stale read, an invented value or a read of a superseded value. The rule for `SUPERSEDED` applied to the Java client again.

| Second | The mixed schedule |
|---|---|
| 0 to 32 | The previous release runs, and then all nodes are upgraded. One client machine keeps that release's Java client. |
| 62 to 80 | Two clocks are 2 days fast, and then 2 hours slow. |
| 90 to 120 | Nine clocks and then all are 2 days fast, and then all are 2 days slow. |
| 123 to 213 | Two nodes are partitioned from the other ten, and one client machine reaches both sides. The two reboot at 140 with fast clocks and at 153 with slow ones, which are corrected at 180. |
| 213 to 228 | Four nodes are partitioned in one direction. |
| 260 to 281 | A directory is rolled back between pauses of two other nodes. |
| 307 | A directory is erased. |
| 365 to 392 | One disk is slow and then stalls while a second node is down. The slow node is then killed, and a third node's directory is erased. |

The pair's partition was planned to end at second 170, and a split in halves was to follow. Two fault commands were refused, so that split moved to the last run.

### Findings

**Values outlasted their TTL on nodes that had not stopped.** Of the values with a TTL of 5 s that were written between seconds 205 and 235, 132 were returned 2 to 6.4 s late.
They were written through nodes on both sides, and every clock had been correct since second 181. The likely cause, from the code: the pair records its lag for a range of stamps that extends
30 s past its writes, and every value in that range gets the lag. The guarantees allow a delay after two such stops, but do not say that it reaches other nodes' writes. The checker still reports it.
With correct clocks and one restart, no value was over 2 s late. While most clocks were wrong, the latest was 2.6 s late, which is the documented bound.

**Quorum reads fail without a fault.** In the run without faults, 110 writers restarted without an epoch. On 4 keys, quorum reads then got `UNAVAILABLE` for up to 5 s, because the watermark had not passed
the higher sequence. The data model described this only for faults. Before the first power loss, `weir status` reported `READS_FAILING` and advised more nodes, probably for the same reason. Reads of restored keys got this error in two of the three
backups, until a retry succeeded. The Java client also answered `UNAVAILABLE` to 188 lower sequences that a node had refused as `SUPERSEDED`.
The checker does not record a failed read during the load, so it has no rule for either; a temporary copy printed them.

**Recovery from a power loss still misses its 10 s.** The evidence in `/dev/shm` was deleted, but the monotonic clocks and the cached program files were kept.

| Power loss | Downtime | p99 under 150 ms after the process start, Java | RESP |
|---|---|---|---|
| First | 14 s | 22 s | 33 to 35 s |
| Second, 46 s after the first start | 2 s | 22 s | 27 s |
| Third, followed by the checker's reads | 2 s | 30 to 37 s | 40 s |

The figures end the unbroken series of slow seconds; single slow seconds followed. The sixth check measured 41 to 44 s on other machines. The servers refused 332,410 writes as `OVERLOADED`, and after the second start
all nodes were `catching_up` for 46 to 50 s. The 60 s of promise 3 began 6 s after the last start, so the last copy was read 61 s after it. That is an upper bound, which includes reading 5.9 million copies.

### Review of the changed tests

| Test | Stricter | Less strict |
|---|---|---|
| `KeyOracle` | Wrong clocks no longer excuse every missing or late value. A restored disk no longer excuses a replaced write, a superseded context replaces nothing, and the successors of a restarted sequence must stay. | After two nodes have stopped, a key may remember a write for longer by the whole time from the cluster's formation to the last restart, even with correct clocks. The same margin applies to expiry after a repeated stop, so it would accept the late values above. |
| The simulator's final read | | It retries a restarted writer's `UNAVAILABLE` for 15 s, where the first read had to succeed. Its list of live versions now uses the node's own expiry rule. |
| `SchedulerTest` | Three minimum rates are higher, and there are five new tests. | Catch-up may use 20 to 30 times the client rate while latency is high, where it was 9 to 10. That follows a change of policy. |
| The promise check | A value that got `SUPERSEDED` through the Java client must not be read. | |
| The fault tests' `Keys` | | One request now loads the test's own HTTP classes before any write is timed. The limits are unchanged, so it is as strict about the node. |

`RandomSimulationTest` is unchanged. `DeadFramesTest` and `SegmentTableTest` were deleted with the class that they tested. `LiveFramesTest` covers its replacement, with small frames and frames that become live again.

## The eighth check: saving the clock record before a write

Since 889e9a1, a replica stores a TTL write or a delete with an unconfirmed stamp only after it has saved its clock record. The machines were those of the seventh check.
No rule of the checker was changed, and each scenario ran once. The mixed schedule was not repeated, so its late expiry remains open.

| Build | Where | Faults | Open-loop writes acknowledged | Last copy read after | Result |
|---|---|---|---|---|---|
| 889e9a1 | 12 machines, 40,000 writes/s | 2 power losses on all | 7.0 million | 44 s | Pass; **recovery missed its 10 s** |
| 889e9a1 | 5 local nodes | All 10, seed 7104, with a backup | 206,693 | 12 s | Pass; **one node refused writes for 4 s** |
| 889e9a1 | 5 local nodes, 1,000 writes/s | Triple | 108,251 | 10 s | Pass; p99 19 ms (Java) and 25 ms (RESP), baselines 17 and 29 |

**Recovery from a power loss still misses its 10 s.** The evidence in `/dev/shm` was deleted before each start, and the figures are defined as in the seventh check.

| Power loss | Downtime | p99 under 150 ms after the process start, Java | RESP |
|---|---|---|---|
| First | 2 s | 26 to 29 s | 30 to 33 s |
| Second, 62 s after the first start, followed by the checker's reads | 2 s | 35 to 39 s | 45 s |

These are up to 7 s longer than the corresponding figures of 6d75fe6. One run of each build cannot separate that from noise. The servers refused 258,033 writes as `OVERLOADED`.
The 60 s of promise 3 began 10 s after the last start, so the last of 4.7 million copies was read 54 s after it. Promise 5 excused 16 writes that waited over 2 s on a process that answered no `PING`.

**One node refused writes for about 4 s while a clone ran.** In seed 7104, it answered 1,370 RESP writes with `UNAVAILABLE` within 30 ms each, from about the end of the original's pause until the clone was killed.
The record of seed 7102 has no such period. Three quarters of these writes had no TTL, and such writes never wait for the clock record, so the change is an unlikely cause.
A passing run deletes its server logs, and the cause was not found. The same run got 1,147 `UNAVAILABLE` replies to quorum reads after a writer had restarted its sequence, as in the seventh check.

### Review of the change

This review is from the code alone, and found no way to lose an acknowledged write.

| Question | Answer |
|---|---|
| Can a write be acknowledged before it is durable? | No. The reply still follows the store's result, and its epoch is read at that time, so a fence during the wait is noticed. A failed save stores nothing and fails the write. |
| Can the stamp floor pass a waiting write? | No. Saves of the record complete in order, so the write is queued in the store before the sync that follows a later save. |
| Can a leaving node be banned while a hint waits? | Only after it has reported no data for 3 s, which is longer than the write's deadline. |
| Can it block writes? | It delays TTL writes and deletes by one save, only while the clock is unconfirmed and the saved range does not cover them. The save and the store's sync used to run in parallel. A stalled save already withheld the acknowledgement. |
| What happens while a save stalls? | The waiting writes now keep their values in memory, and `Replica` does not limit their number. The scheduler's write latency does not include the wait. No run here stalled only that save. |

## The check of 0.4.0

[The checker's README](../tools/promise-check/README.md#promises-and-their-checks) lists the promises, now with the change feed's. The runs shared one host of 32 cores with builds and other tests,
at a load average of 20 to 114, and had no control on a quiet host. **They confirm no time limit, and no run passed every check.** Each had 5 small nodes and 1,000 open-loop writes/s.

| Build | Faults | Open-loop writes acknowledged | Last copy read after | Failed checks |
|---|---|---|---|---|
| 15b3198c | All 10, seed 9001 | 422,927 | 17 s | **Neither feed consumer caught up**; 4 late answers; 33 failed reads |
| a7ae4400 | All 10, seed 9001, with a backup | 387,278 | 23 s | 8 late answers; 1,125 failed reads of copies |
| a7ae4400 | Three partitions of 15 s, then a dead node and a reboot | 228,403 | 41 s | **11 reads lacked one `OK` write**; 567 late answers; 189 failed reads; 48 failed final range reads |
| a7ae4400 | Triple | 113,239 | 11 s | **p99 106 ms (Java) and 173 ms (RESP)**, baselines 59 and 118; all accepted |

**Quorum reads hid a write that got `OK`.** This is [VE-50](bugs/VE-50.md), which was fixed afterwards.

**A feed consumer with a backlog fell further behind.** With 30 writers for each key, a page had 2 entries, and 1,000 with 2 writers. On a7ae4400 it has 660, and the feed passed all three runs.
The first run also reported `MOVED` from a removed node as a refused cursor. That answer is documented, so the rule now accepts it. The two new `--doctor` edits were not run.

**Reads of copies timed out** in the nodes' disk reads in all three runs on a7ae4400. The busy host is the likely cause. In the first and third rows, the printed late answers and failed quorum reads came during the ramp, before any fault.

**Reads recovered after a reboot beside a dead node,** about 20 s after the rebooted node first answered. The released 0.3.0 `weir bench` ran meanwhile, and passed promises 1, 2 and 5.

### Standby clusters and incremental backups

These ran once each on 15b3198c, with the closed-loop clients and their rules.

| Promise | Test | Result |
|---|---|---|
| The standby has what `replication wait` covered. | Killed links, a dead node in each cluster, an erased disk, a failover and a failback | Nothing was lost, and both clusters ended equal in 2,982 keys. |
| A backlog past the retention is copied again. | The link stopped for 130 s, with a retention of 10 s. | All 4,863 keys were equal. `backup --since` refused the expired cursor. |
| A backup that exits with 0 restores. | A full backup and three increments across those faults | The restored cluster equalled the source. |
| A restore refuses an incomplete chain. | Six missing, damaged or exchanged files and directories | `--dry-run` refused all six, and accepted a copied chain. |

In three keys, a lower sequence got `OK` in one cluster after the other's higher sequence had expired, but within the grace period. The rules for one cluster report that; a merge of two origins counts it as a restart.
`weir replication run` exited at its start if the node of `--host` was down, which was [fixed afterwards](replication.md#starting-while-a-node-is-down).

### The upgrade from 0.3.0

`rolling_upgrade.py` **failed on 9ab12d79 and on a7ae4400**: in the first minute of the 0.3.0 `weir bench`, the slowest result took 2,030 and 2,028 ms. That failure ends the fleet load, so the later steps had only the four light clients.
Every step completed, with no lost write or wrong answer. The mixed cluster was not tested at 5,000 writes/s.

## The last check of 0.4.0

A second independent tester (a model) changed no rule. **No run lost a write or gave an answer that the documents forbid. Both triple-fault runs missed the p99 limit.**
The nodes were small, and shared one host and disk with other tests, at a load average of 12 to 137. The last two rows had 16 cores of their own.

| Build | Nodes | Faults | Open-loop writes acknowledged | Last copy read after | Failed checks |
|---|---|---|---|---|---|
| 82215d92 | 5 | All 10, seed 410734, with a backup | 142,259 | 33 s | One final range read timed out, at a load average over 100. |
| 82215d92 | 7 | Mixed | Not counted | Not read | **Aborted**: the nodes lacked CPU time, and none answered `CLUSTER SLOTS` in 1 s. 2,552 answers were late. Its 8,084 reads pass. |
| 82215d92 | 5 | Mixed, with racing writers | 43,386 | 10 s | None |
| 82215d92 | 6 | Rolling reboot, absence timeout of 60 s | 61,795 | 17 s | None |
| 82215d92 | 5 | Five hidden pauses | 50,951 | 10 s | 56 expired values |
| 86e8d3ae | 5 | Five hidden pauses, with reads just before and after each expiry | 58,259 | 13 s | 272 expired values |
| 86e8d3ae | 16 | Two unrelated nodes are destroyed, restored elsewhere after 30 s, and removed. | 21,667 | 12 s | None |
| 86e8d3ae | 7 | Mixed, with racing writers, absence timeout of 20 s | 86,986 | 16 s | None |
| 6f3c6de9 | 6 | Mixed, absence timeout of 10 s | 381,742 | 18 s | None |
| acef0736 | 6 | Rolling reboot, with racing writers | 53,350 | 13 s | None |
| acef0736 | 5 | All 10, seed 297260, with a backup | 243,602 | 13 s | None |
| acef0736 | 5 | Triple | 104,111 | 10 s | **p99 of both clients** |
| acef0736 | 5 | Triple, after a control run of 0.3.0 | 103,771 | 11 s | **p99 of RESP** |

Apart from "All 10" and "Triple", the runs used the `external` scenario on the reproducers' `FaultCluster`, so they do not check read availability. Their schedules are not in the repository.

| Schedule | Steps |
|---|---|
| Mixed | In random order: splits of up to 32 s, random one-way and two-way link failures, a silent node that then meets only one peer, a reboot and a pause beside a dead node, repeated short pauses of all nodes but one, and an erased or rolled-back disk beside a paused node |
| Rolling reboot | One node is dead while each other one reboots. It returns cut off with one peer, whose disk is erased after the partition heals. |
| Hidden pause | Both clocks of two nodes stop for 8 to 16 s. In four of the ten pauses, the two resumed cut off. |
| Racing writers | The closed-loop clients share 3 writer ids and 2 active keys. |

**The expired values match a [documented limit](../docs/time.md#limits).** Each was read through a resumed node or the Java client, before the pair could reach the others again or within a second of it. No value was hidden early.

**The triple fault accepted every open-loop write.** The RESP baseline was over 50 ms in all runs, so they cannot confirm promise 4. The first ran beside another check. Three runs cannot separate a regression from noise.

| Build, in the order of the runs | Java p99, baseline and fault | RESP p99, baseline and fault |
|---|---|---|
| acef0736 | 23 and 73 ms | 61 and 196 ms |
| 0.3.0, with its own checker, which has no feed consumers | 15 and 26 ms | 53 and 58 ms |
| acef0736 | 22 and 33 ms | 66 and 71 ms |

### Directed tests

| Build | Test | Result |
|---|---|---|
| 86e8d3ae | A fenced node with an old view reaches only one peer, after a partition or a pause. It is then removed, and the peer's disk is erased. | The pair acknowledged none of 2,250 writes. All 14,170 acknowledged writes were read. |
| 82215d92 | Two of four nodes fill their disks, miss overwrites and deletes, and reboot. | Range reads, a scan and the feed were right for 2,000 keys, and a restored backup for 500. With a third node paused, range reads failed or were right. |
| 6f3c6de9 | Three nodes with the default footprint. One is killed just after its start, and one to three are killed eight times while history is written and overwritten. | No key of the warm-up appeared. Each replica had all 124,754 keys, equal in every byte. |
| 82215d92, 86e8d3ae | An isolated pair takes a higher sequence, and lower ones are written while the partition heals. | No read hid a value that got `OK` and stayed. 101 lower sequences got `OK` while links were down or up to 3 s later, and were replaced, as the [data model](../docs/data-model.md#deletes-and-expiry) allows. In 31, the pair included a replica. |

**A restarted sequence raises `WRITES_FAILING` without a fault.** In the seconds before a key forgets the higher sequence, the Java client answered 54 of 360 lower ones with `UNAVAILABLE`.
Release 0.3.0 did so for 44 of 340, but stayed healthy. RESP clients got no such answer.
The answer is true, because a direct attempt may have left a copy, but it shows no fault. `RequestMetrics` now counts it as `REPLACED`. `RestartSafetyTest.retriesOfARestartedSequenceAreNoFailingWrites` failed before; no real client repeated the run.

**The scan of the full nodes took about 195 s for 62,000 keys,** at a load average over 100. A healthy cluster with smaller values scanned 20,000 keys in 0.9 s. The cause was not found.

Commit 265150cf changed the restore of a backup chain afterwards. On a240e969, a run with two of the ten faults (two killed nodes and an erased disk, seed 986315) and a backup passed every check,
with 50,175 open-loop writes acknowledged. A full backup and two increments of 1,500 keys with siblings and deletes restored equal to their source.

## The check of run shipping and the shorter wait after a reboot

A third independent tester (a model) checked the changes since afd9cc06, and changed no rule. **No run lost a write or gave a wrong answer.**
The nodes were small and shared one host and disk with other tests. Promise 4, TLS, power loss, clock faults and the upgrade were not checked. The product's code is equal in b34aefd9 and 797839cf.

| Build | Nodes | Faults | Cores | Open-loop writes acknowledged | Last copy read after | Failed checks |
|---|---|---|---|---|---|---|
| a6c20d4c | 5 | All 10, seed 59917, with a backup | Load average near 170 | 209,921 | 26 s | None |
| ed672014 | 3 | Two old disks, each beside a dead node | Load average near 170 | 85,227 | 56 s | **533 late answers; 449 unavailable reads; 1,589 failed final reads and 287 range reads** |
| b34aefd9 | 3 | The same schedule | Reserved | 39,044 | 9 s | None |
| b34aefd9 | 5 | Partitions, then one intact and three old disks beside a dead node | Reserved | 66,775 | 10 s | None |
| 797839cf | 5 | All 10, seed 394270, with a backup | Load average up to about 50 | 197,525 | 11 s | None |

The failed run had late answers during its ramp, before any fault, and was not healthy 60 s after its last fault. A lack of CPU time is the likely cause, but its control also had a later build.

### Directed tests of the new mechanisms

These promises are in addition to [the checker's](../tools/promise-check/README.md#promises-and-their-checks). The scripts used `FaultCluster`, and are not in the repository.

| Promise | Test | Result |
|---|---|---|
| History that moves in blocks arrives whole, and revives no replaced value. | Five runs on ed672014, b34aefd9 and 797839cf, with 72,000 to 103,000 keys. In 20 refills, catch-ups and transfers, the receiver was killed or cut off, or senders were killed or paused. Clients overwrote and deleted keys meanwhile. Three runs added context deletes and a TTL of 70 s. | Range reads, the feed and 1.3 million copies were right. In one run at a load average near 180, 41 `KV.LOCAL` reads got `UNAVAILABLE` and were not repeated. |
| A rebooted replica counts only with every `OK` write, at least 5 s after its start. | On five nodes, one replica is killed or cut off. Another reboots 15 s later. Its own copy is read as soon as a quorum read succeeds, and the third replica is then paused. | In all 21 trials, 15 with an old disk, reads resumed 5.1 to 6.4 s after the start, and the copy had the last 150 `OK` writes. |
| It does not count without an exclusion or a metadata quorum. | The same with 4 s between the failures (4 trials), and on three nodes (15) | The keys were not all readable within 20 s, as documented. No read was stale. |
| Write windows keep a connection's order. | On ed672014, 24 connections send pipelines of up to 3,000 commands to one node, while the others are paused and killed. | All 31,877 successful reads were in order, and no reply took over 1.7 s after the previous one. 246,727 writes got `OK` and 477,457 `OVERLOADED`. |

A fault of the first test started when the receiver's run files had grown by a given size, or after a timeout. No metric confirmed that they came from an import. The script reported a delete that was left out of its record.
The first run of the last test failed on three connections in the script's own send timeout of 20 s, which applied to a whole pipeline. The table has the second, with 120 s.

### Review of changed checks

| Check | Verdict |
|---|---|
| The oracle accepted an old disk's value without its writer. | Rejected. The proof needed a collected marker, and the rule had no time condition. It was reverted, and the case is a known issue. |
| The oracle accepts a lagging successor without an overdue member, also after `OK`. | It widens a documented limit, and the [equal histories](simulation.md) support that. It also excused a predecessor from before the downtime, which was corrected. |
| `HealthHistory` needs a target to be a holder in the newest view. | Accepted. A node that has not learned of its readmission must not count itself. |
| `readsALargeValueOnceIfItsReplyStartsLate` counts bytes and not requests. | Accepted. It now permits a second request, but not a second copy of the value. |
| `BackgroundTasksTest` requires a third of a pass, where two thirds were required. | It is weaker, and follows a change of design. |
| `rotation_leaves_clients_rejected.py rollback` moved to the group `timing`. | Its limit is unchanged, but CI no longer runs it. |
| `ClientDirectTest`, `LauncherIT`, `CorruptionTest`, the frame filters and the Python gateway's script | Accepted |

## Open points

- `PipelineTest.boundsAndDisconnectsAClientThatDoesNotRead` failed once at a load average near 100: two of its three in-process nodes did not answer for 9 s. [Overload](overload.md#large-reads) has the cause.
- For a moment after `cluster init` returns, writes can be `HINTED` (352 of the first 1,000). Since fixed: see [monitoring.md](monitoring.md).
- In a 3-node cluster, `node remove --force` is refused until a fourth node has been added.
- [The checker's README](../tools/promise-check/README.md#not-checked) lists what it does not cover.
