# Design review

## Problem

The code was read as a new maintainer would read it, along one write, one read, one hint and one transfer. Each path is short
([architecture](../docs/architecture.md)). The faults were around them: package cycles, classes with a second job, and names.

## Changed

| Finding | Change |
|---|---|
| Package cycles in the core, storage, server and simulator. `store` imported `repair` for `HashTree`, and `runtime` imported `net` and `store` for `NodeContext`. | New packages `tree`, `context` and `server.process`. `ArchitectureTest` refuses a cycle. |
| The data model imported `net` for its codecs, and `backup` imported `coordinator` for one message. | New package `codec`; the message is in `NodeContext`. |
| Two classes of future combinators | One, `Futures`. The call to several nodes is `Rpc.callAll`. |
| `FaultInjector` also timed the undo actions and tracked destroyed nodes. | `UndoSchedule`, `HostFaults` |
| The client's `Dispatcher` mixed callers' threads with the event loop. | `SubmissionQueue` |
| `IndexDatabase` also configured RocksDB, and `LocalCluster` also polled nodes. | `IndexOptions`, `NodePoller` |
| About 90 vague or metaphorical names, and 4 unused methods | Renamed, deleted. Every setting is read. |

The simulator's trace hashes of 40 seeds were equal before and after the renaming and the splits. Nothing was timed.

## Left

| Finding | Reason |
|---|---|
| `LogStore`, about 425 lines | It implements the wide `Store` interface by delegation. Its own logic, the barrier before each call, is easier to check in one file. |
| `Scheduler`, about 360 lines | One job. Rate control is already separate, and the rest shares the queues. |
| `EventLoop` is implemented three times, with similar timers | Netty, the simulator and a storage test each have their own thread model. |
| `Dispatcher`, `Admission` and `Node` exist in both the client and the core | No class imports both. |
| One-word methods such as `start`, `encode`, `add` and `release` | They follow the JDK's conventions. |
| About 170 pairs of similar lines | Of the 60 longest, 57 match by shape alone, mostly field lists. Two of the others are those timers, and one is test setup. |

## An election was reported as a lost quorum

`METADATA_QUORUM_LOST` meant "no leader answered this query". A longer query timeout had not fixed that, because a follower refuses
at once. In the simulator the code appeared for 2.4 s after a leader's failure. On 5 processes, the election after a kill took about 4 s.

| Option | Assessment |
|---|---|
| Repeat the query until a leader answers | Reasoned about. Detection alone takes 3 s, and `weir status` must return within about 5 s. |
| Report only if most voters are unreachable | Reasoned about. It hides a majority that answers but has stalled disks. |
| **Each voter says whether it had a stable leader within 10 s** | Chosen. An unreachable majority is still reported at once. `QuorumHealthTest` covers the three cases. |

## The two corrections of `BackupTest`

[backup.md](backup.md) attributes six failed seeds to the test. With both corrections reverted, 16 of 200 seeds fail; with them, none.

- 10 fail while the target cluster is set up, before any restore. They are exactly the seeds whose backup took over 600 simulated seconds,
  the limit of the wait for the target's watermark.
- 6 fail in the final wait for the watermark, which needs every node. The correction only lets a scheduled power cut happen before the restart.

No assertion or limit was eased. A backup that reads one replica fails 2 of the class's tests, and a restore that keeps the old
timestamps fails 6. The seeded test alone does not detect the first of these on its 4 default seeds.

The slow backups (median 45 s, worst 1,534 s) come from the [catch-up rule](../docs/repair.md#catch-up). In the two seeds
examined, one replica was down and another had restarted and was not caught up, so the partition had no read quorum. The test heals
nodes once in 12 attempts, and each attempt waited 20 s for the silent node.
