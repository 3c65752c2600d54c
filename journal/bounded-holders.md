# Fencing an absent member by proof

Status: modelled in `model/holders.pml`. It is built in `Holders`, `HolderReporter` and `ReleaseProof`.

## Problem

Any two members could acknowledge any write. So the watermark, a forced removal, an address change and the confirmation after a reboot all needed every member, and two unrelated dead nodes blocked each
other's removal. The [purge](purge.md) keeps the disks flat, but ends none of these waits.

## Options

| Option | Assessment |
|---|---|
| A ban after a timeout | It discards what may be the last copy of a write. |
| Leave out one absent host, without bounding the holders | Built first, as `FenceProof` at 179f05c9. It is sound, but a second absence or a reboot anywhere in the cluster blocks it. |
| A member state `FENCED`, with a refusal of fenced coordinators | Reasoned. A returning node could not write until the metadata log readmits it. |
| **List each partition's possible holders, and release a former one by proof** | Chosen. A member is fenced if no partition lists it, which needs no further state. |

## Protocol

A partition's *holders* are its replicas, its transfer target and its fallbacks. A node that stops being one stays *listed* as a former holder, and that change raises the placement epoch.

**Invariant.** Every acknowledged write is on two listed nodes, or on one after a disk is lost.

| Rule | Mutant |
|---|---|
| A coordinator counts only the holders of its own view. | `COUNT_ANY_MEMBER` |
| It counts no reply from a later placement epoch than its own. A direct write's receipt and vote already have one epoch. | `COUNT_LATER_EPOCH` |
| A former holder stays listed until it is released. | `NO_FORMER_HOLDERS` |
| The release needs a report from all listed nodes, except those of one host. | `OMIT_TWO_HOSTS`, `WAIT_FOR_ALL_HOLDERS` |
| A node reports only after it has saved the epoch, | `REPORT_BEFORE_EPOCH` |
| and has then delivered its hints, | `REPORT_BEFORE_DELIVERY` |
| or the other replicas have then pulled from it. | `REPLICA_REPORTS_WITHOUT_SYNC` |
| It does not report while it tracks a possible loss of its disk that a listed node has not confirmed. | `REPORT_AFTER_DISK_LOSS` |

A fenced member holds no last copy, and can acknowledge nothing more. Its disk is an old disk, which is merged when it returns. The horizon and the clock checks leave it out, and its removal needs no check.
The checks for any other member ask only the nodes that are listed together with it.

The fallbacks give each of the replicas' zones a second holder on another host, so an isolated zone still writes.

## Limits

- Two listed nodes on different hosts that fall silent together may hold a write's only copies. So may one that is silent, and not yet [withdrawn](#withdrawal) and released, when another reboots. Both cases wait for a return or an operator, and the purge runs meanwhile.
- A partition's holders span about 8 ring positions. Below about 16 nodes, nearly any two are therefore listed together, and only successive losses are fenced. With the earlier fallbacks, any 4 peers of the first replica, they spanned up to 22.
- A restoration relates the absent node to the new holders too: in one run, to 25 nodes instead of 15.
- A disk that is rolled back to before a release has an old view. If it reaches only the released node, the two can acknowledge a write that the others do not wait for. To both, that equals a reboot
  in an isolated zone, which must write. The write is merged like any old disk's. The search `OLD_VIEW_ACKNOWLEDGES` shows it.

## What is built

| Model | Code |
|---|---|
| The placement epoch | `FormerHolders.viewEpoch`. A new placement epoch would restart catch-ups, transfers and the watermark for a change of fallbacks. |
| A reply from a later epoch does not count. | It names the later holders, and only their copies count, until the coordinator's view has that holder epoch ([ME-69](bugs/ME-69.md)). |
| The reports | `HolderReport`, in the leader's poll. A replica names those from which it has not pulled, and they count as omitted. |
| A lost disk | `LastCopyTracker` polls the related nodes. An old disk's view may lack some, so it first reads the committed epoch from the leader. |
| Not modelled | A banned node is a former holder. That replaces the voters' record of its loss. |
| Not modelled | After an upgrade, all members count as listed until each has delivered its hints. |

**Wrong at first.** A reply from a later epoch made the write wait for that view, as in the model. In 3 of 300 seeds, a write with two or three durable copies then failed.
In another, the status was healthy 6 ms after a forced removal, because only the voters' record had prevented that. A listed banned node now counts as unconfirmed.

The planner could also make an absent node a fallback or target beside another absent one, which relates the two. It now waits for that node's return or restoration.
A rebooted node also waited for a dead one that became related only afterwards, which was then never fenced (`--churn 2 120`). It now keeps the related nodes of the first view after its loss.

Two things do not use the fence:

- A context's floor stays at the watermark from before it, until the member returns or is removed. Otherwise it could cover the write in the last limit above, and one rolled-back disk would lose a value.
- After a reboot of all other hosts, the stamp clocks stay unconfirmed until each member has reported once or is removed. A fenced node may have kept running, and its return would then hide values early.
  Requests, the watermark and freeing do not wait for that confirmation. At first any fenced member prevented it, which never ends in a large cluster.

One further step was reasoned about, and not built:

| Step | Gain | Cost |
|---|---|---|
| An isolated node stops its stamp clock after a lease. | The others could confirm their clocks without it. | One running host would no longer measure a long outage of all others, so wall clocks would. |

## Withdrawal

A dead node stayed listed until its restoration, over 10 minutes later. An independent tester (a model) rebooted the others meanwhile. Each then tracked a possible loss that only the dead node could confirm, so it was never fenced and no watermark advanced again.

| Option | Assessment |
|---|---|
| The rebooted node remembers that it had replicated its data. | Reasoned. An old disk remembers the same, and may have acknowledged later writes with the silent node. |
| Use the complete exclusion as the proof. | Reasoned. It covers `OK` writes, and an excluded replica still is a copy for `HINTED`. |
| Treat the node as overdue after 10 s. | Reasoned. Every reboot would lose its spare copies. |
| **Make it a former holder when its absence is recorded** | Chosen. The model already lets any holder be dropped at any time. |

The cost: a node that returns is no copy until the leader has polled it, which needs a metadata quorum. Any proof has that cost, since the others cannot rule out the writes of a pair that may acknowledge without the log.

| Rule | Reason |
|---|---|
| A replica is withdrawn only under a complete exclusion. | The other two then have every `OK` write. They are the model's two replicas. |
| That raises the placement epoch, and the replica gives no direct vote. | Clients pair any votes of one epoch. |
| Its release needs the reports of both other replicas. | With one of them omitted, a write could end on one listed node. |
| A fallback reports once those two have confirmed a scan of its hints. | It keeps its spare copies for the withdrawn replica until that is overdue. |
| The data loss check still asks a withdrawn peer. | Otherwise a partition could lose its second replica without a warning. |

The model has no third replica, so the second and third rule are not modelled.

In 0.4.1 a withdrawn node is a holder again, and is released twice: see [ME-41](bugs/ME-41.md) and [ME-38](bugs/ME-38.md).

## Confirmations across a restart

Seed 5001707 erased n1, let a clone of n4 take its name and stop for good, and restarted n1. The move to the clone had passed the data loss check. But a restart forgot which nodes were confirmed, and only the
clone could have confirmed n4 again, so the original never got its name back. `LastCopyTracker` now saves its progress with the disk's lineage. A reboot still starts again.

## Direct writes

A replica approves a fallback only if its view has it as a holder, and a fallback gives a receipt only if its own view does, after the write is stored. A released client chooses any peer, and goes to a coordinator if it
needs that copy. The slot table now lists the fallbacks as ranges without slots, which every released client ignores. A second command would have needed a retry for nodes of 0.3.0.

## The horizon's tree

Reasoned: the tree consisted of the unfenced members, so each fence outdated all reports, also the last one of a member that was down. If some member is always down and not yet fenced, no horizon is ever complete.
In `HorizonTree`, a fenced member keeps its index, and outdates only its ancestors' reports. Collecting the floors in the leader's poll would be simpler, but the tree must stay for the upgrade.

## Measured

18 processes ran on a busy machine, with an absence timeout of 30 s and a grace period of 20 s. The Java clients of this release and of 0.3.0 each wrote 100 keys a second. Two nodes 9 positions apart were killed together.
Both were fenced within 48 s, the watermark's lag fell from 49 s to 17 s, and both forced removals passed. Both clients had every request of the fault phase accepted, and lost no write. Before that phase, 5 writes of the new client timed out on the cold nodes. This was one run.

`bin/weir-sim --churn SEED NODE_COUNT` keeps 1% of the hosts down, and loses two for good. It spares the nodes that are related to those two until their fence. With seed 1:

| Nodes | Bytes and events per node and second: healthy | Until both are fenced | Time to the fence |
|---|---|---|---|
| 120 | 20,788 and 380 | 17,009 and 468 | 26 s |
| 1,000 | 21,702 and 382 | 18,195 and 465 | 38 s |

Both runs passed, on builds without the in-sync replica set; seed 2 passed at 120 nodes with it. The 1,000 nodes had 107 outages, acknowledged all 240,552 writes, and failed 95 of as many reads. Their last watermark passed the loss
185 s after the fences. That run took 52 minutes and 13 GB on a busy machine.
Seed 1 passed again at 1,000 nodes with the in-sync replica set and the withdrawal. It had 106 outages, acknowledged all 238,416 writes and failed 98 reads. The fences took 38 s, and the last watermark 178 s more.

A profile of an earlier attempt at 1,000 nodes showed work that grows with the members. Its outages are far more frequent than real ones. The gains were not measured one by one.

| Work | Share | Now |
|---|---|---|
| Every cool-down report was sent to all neighbours twice a second. | About 18% | Each is forwarded once, and renewed every 4 s. |
| Each horizon report visited all members twice. | 9% | The tree is cached. |
| A changed member rebuilt the whole list. A reboot had also sent that list, and restarted the placement solver. | 9% | An update has only that member, and the goal ignores boot ids. |
| The next write then assigned all members to hosts again. | 5% | It uses the view's hosts unless a handshake differs. |

Each reboot is still one view for every node, which then groups all members into hosts.

## Bounds of the model

It has 2 replicas, 2 fallbacks, one write, and 3 changes of the holders, or 2 with a lost disk.

## Question for 1,000 processes

The simulator has no sockets, threads or real store. Do 1,000 real processes form a ring, answer `weir status`, and keep the promises through the triple fault with a whole host sick?
A small node needs a quarter of a core at any rate, and [ten per 8 cores](scale.md#density-for-1000-nodes) is the highest density that kept promise 4, so this takes 100 hosts.

## Results of 1,000 processes

Ten sharded generators sent 100,000 mixed, skewed writes/s. The first run ran out of heap and never reached the fault ([ST-32](bugs/ST-32.md)).
Its read-back also missed one write after 99 s, which the checker reported as behind and not as a lost `OK`. The nodes were refusing repairs by then.

The second run had that fix and a disk reserve of 256 MiB. The median host lost 0.4 to 0.6 of its 8 cores, and the worst over 3. No floor probe ran.

| Phase | Accepted, % | Write p50; p99, ms | Server CPU per write, µs |
|---|---|---|---|
| Healthy | 99.9995 | 19; 90 | 2,849 |
| Triple fault | 99.9997 | 19; 110 | 3,592 |
| Healing | 99.9999 | 23; 137 | 3,278 |

All 9.9 million keys were read back, the sampled copies had converged after 33 s, and the slowest result took 1.1 s. Promise 4 failed. No node was down, and there was no 120-node run at this density to compare the CPU time with.

## A failed seed

Seed 6013963 of `56bd8c21`, profile `BOUNDED_HOLDERS`: a write through n6 times out with one copy, although the oracle counts n2 and n6 as healthy holders.
Both had restarted in the last 10 s, and the metadata log had no leader. Nothing was lost. It is [fixed](simulation.md#the-seeds-before-040).
