# Old and cloned directories

## Problem

A restarted node counted as soon as a majority of its peers remembered no later log position ([catch-up.md](catch-up.md)). Two
runs on real processes broke that:

- Two replicas acknowledged writes in a minority partition. One was restored from a copy, the other stopped, and the network
  healed. The peers' memory was as old as the partition, so they confirmed the copy, and quorum reads returned the first value.
- A copy of a running node started at another address, behind a partition. Each side had two replicas that counted.

The first rule took the absence of evidence for proof. No report interval fixes that.

## Proof that a directory is intact

| Option (reasoned) | Assessment |
|---|---|
| Always sync from both other replicas | Safe, but a `kill -9` while another replica is down stops quorum reads, and 3 voters lose their quorum. |
| A clean-shutdown marker in the directory | A copy contains the marker. |
| Inode numbers and change times | A block-level snapshot preserves them. |
| Peers save the position before each acknowledgement | A second sync on the write path, and the only peer that knows may be the one that is down. |
| **A record on `tmpfs`, written by the I/O thread after each sync** | Chosen. It is one store to mapped memory per commit, which was not measured. A reboot erases it, which costs availability only. |

The record holds a digest of every blob as well as the log sequence. A voter's state is a blob, and an idle node can vote without
any commit. One counter for all blobs would miss a live `rsync` that copies the counter after a blob. Each blob has two digests, so
that a kill in the middle of a replacement still counts as intact.

Processes that are linked by this proof form a lineage with a random id. Caught-up flags and a voter's recovery carry that id, so
nothing has to be written to invalidate them, and several quick restarts do not lose them.

## Proof that it is the node's own

An intact directory is out of date if a copy has served meanwhile. Each case has its own fence:

| Case | Fence |
|---|---|
| The copy ran at the same address, before the original restarted | The copy counted only after both other replicas had saved its lineage. The original needs one of them to confirm that there was no such claim. |
| The copy runs at another address | A process counts only at the address in its view, and a move raises the placement epochs. |
| The copy votes | Its recovery stores a higher number on a set of voters that intersects every majority. Raft messages carry the numbers. |
| The copy is a source for a sync or a handoff | It exchanges no such message until its address is recorded. Otherwise an empty replica would catch up from it. |

Options that were dropped:

- Hiding the view from a process at another address makes it fully inert. But 3 nodes with one down and one moved would refuse all writes.
- Letting it vote only when all its peers answer would deadlock a cluster whose addresses all change while one node is dead.
- Having only the two other replicas refuse the original is not enough. A coordinator that never met the copy would count the
  original together with one of them.
- Requiring an operator for every move breaks deployments in which addresses change at each start.

## A rebooted survivor of three

With one voter destroyed and another rebooted, no node can tell a reboot from a rollback, so the ring cannot change safely unless the
destroyed disk never returns. An empty process at the member's address implies that. At another address it did not, yet its empty
report counted. It now counts only after `weir node replace NAME --accept-data-loss`.

## The false `DATA_LOSS`

At cluster formation each node noted that its peers were empty, in case its own empty disk turned out to be a lost one. It kept those
notes for the life of the process, and a clone's later incarnation then looked like that proof. The notes now end with the first
catch-up.

## Wrong at first

- The second round of a voter's recovery, now always needed, waited for the 200 ms retry. A new cluster could then elect a leader
  before all voters had joined, and a test that stops two nodes at that moment lost the quorum. The round now follows at once.
- The first version ignored the peers' positions whenever the evidence matched. A machine snapshot with memory restores the evidence
  too, so a later position at a peer is still a veto.

## What is not exact

A snapshot with memory is found only if a reachable peer saw a later position. Two processes that advertise one address at the same
time find each other at their next report, so a paused one can count until that report is answered. Closing the second gap needs a
lease, or the lineage in every reply.

## Measurements

Six nodes on one shared 32-core host took 10,000 mixed writes/s, without the ahead-of-time cache. All were killed, and their records
deleted. The page cache stayed warm, so a real reboot is slower. The host's load average was 37 to 54 in the last two runs.

| Run | Last node listening, s | Last node caught up, s |
|---|---|---|
| Nodes and generator pinned to 8 shared cores, estimated from the generator's output | 8 | 15 |
| Not pinned | 4.2 | 6.7 |
| Not pinned | 4.3 | 6.8 |

In the last two runs, 2 s of the 2.5 s between the columns are the wait for writes in flight.

The random simulation passed 2,000 seeds with its exemption for recent rollbacks removed. Those seeds drew no clones.

Disabling the epoch change, the address check, the message filter, the claim check, the recovery numbers, the filter on voters' reports
or the wait for all peers each fails a test in `ClonedDiskTest` or `MetadataLogTest`. The address check and the claim check first
went unnoticed, because another fence masked each, and their tests were tightened. No test notices if a voter accepts a superseded
sender's message, which matters only for one that was already in flight.

## A clone is no copy

A clone and one other node could acknowledge a write behind a partition. When the clone was discarded, only that node knew, so its forced removal was not refused.
No check can repair that afterwards. A process at an unrecorded address now acknowledges nothing. The cost falls on 3 nodes with one down and one
moved, which refuse writes until `weir node replace` records the address.

A second directory at the same address on the same host left the first one's evidence valid. Its start now deletes that evidence. Another host that takes over the
address cannot do so, and the manual asks for a reboot in that case.

## Memory snapshots

Compare two runs. In one, a host is suspended for a time t, and replica P crashes. In the other, the host runs for t and acknowledges a write with P,
is restored from a memory snapshot, and P crashes. If the third replica was cut off meanwhile, it and the host have the same state in both. Broken connections do not
separate them, since P's crash and the partition break the same ones. A lease does not either, because it is restored too. Only the gap t is visible, and only to a clock outside the snapshot.

| Option (reasoned) | Outcome |
|---|---|
| Count only while a session is unbroken | Every healed partition then needs all three replicas. A process restart on the restored host defeats it. |
| Catch up after a forward step of the wall clock | A time server could then stop all quorum reads. |
| **Catch up when a peer's monotonic clock has run a second longer than the host's** | Chosen. A pause or a partition costs nothing, and a suspension costs what a reboot does. |

The node asks at each new connection, and a restored one has no others. It also starts new actors when its stamp clock jumps, since it would reuse the dots
of writes without a writer, and replicas would drop those writes as retries.

This is not exact. The node counts until the first answer, t can be below the threshold, and a write that it coordinates before that answer can reuse a dot. As t
approaches 0, the second run cannot be told from a run with only P's crash, in which reads must work. The restored node has denied its own acknowledgement, and masking one
Byzantine node needs 4 replicas. The guarantees therefore exclude memory snapshots.

## A false `DATA_LOSS` without announcements

A restored voter replayed an old forced removal from the metadata log while all ring announcements to it were lost, so it took that view for a current one. This failed 2 of 20,000 seeds.
A view now counts as old until a peer has announced an epoch, or a source has confirmed the placement.
