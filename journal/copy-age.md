# Each copy's own age frees it, and stamps still hide it

## Problem

The [stamp clock](stamp-clock.md) measured both order and age. It jumps when it meets a peer that is ahead, so each jump had to be
[explained](ttl-invariant.md) before it counted as age. One that could not be explained freed an acknowledged value early ([VE-15](bugs/VE-15.md)),
and 15 more rows of the known issues hid a value early or late.

A design review (a model) proposed that each copy measure its own age, and that this replace about 1,400 lines. Its abstract model had never been compared with the stamp clock.

## Freeing

**Time removes no value before monotonic clocks have measured its whole TTL.**

| Option | Outcome |
|---|---|
| An arrival time in each version, and an age in each message | Not built. It changes every codec and adds bytes to every write, although files are freed whole. |
| A map from stamps to arrival times, which a late copy resets | Built first, and dropped. It ended with the process, so a node that restarted while a member was down began every TTL again. It also kept a value beyond the check of `lagProlongsNoValueOfTheOtherNodesUnderCorrectClocks`. |
| **The directory's uptime since a file's last value** | Chosen. It costs four numbers per file, and needs no other node. Alone, it would keep a repaired copy for a second TTL. |
| **The time since a node learned a horizon above the stamp** | Chosen as a second proof. No write starts below a horizon, so it holds for every copy, and nodes share it as at most 32 ranges. Alone, it would free nothing while a member is down. |

Collection waits for the same proof, since the bound of a lagging write is too low as well. Files of older formats have no ages, so their stamps are trusted once, at the upgrade.

The oracle had excused a missing copy for 5 s before its expiry, and for the length of some pauses. It now excuses none.

**Cost.** A node that returns from an outage keeps the copies that it then receives for up to one TTL, because the horizon stopped with it.

The wall time that can delay freeing needs one agreeing peer. It first needed two, as in 0.3.0, so in a cluster of three with a member down,
a restarted node freed nothing until that member returned. The measured age is the proof, so the second peer protected no value.

## Hiding

[A prototype](runs/copy-age-hiding.patch) on the freeing change (962c63e9) hid values by each copy's age in the simulator. Ages travelled with versions, and the maximum won. A node credited its stop from its peers' uptimes,
and estimated a reboot that no peer had measured from wall time. Its records never failed to save, and it kept every clock sample, which both favour it.

| Check | Stamp clock of 0.3.0 | Each copy's age |
|---|---|---|
| Wrong cases of 130 in `LaggingStampTest`, `DowntimeTest` and `ClusterMonotonicClockTest` | 16 | 16 |
| Of these, a live value is hidden | 4 | 10 |
| Failing seeds of 400, `LAGGING_CLOCKS` | 0 | 17 |
| `SUSPENSIONS` | 0 | 4 |
| `WRONG_DOWNTIMES` | 0 | 2 |
| `WALL_CLOCKS`, and `RESTARTS` | 0 | 0 |
| Failing seeds of 600 with all faults | 0 | 6 |

The seeds start at 1,000. In 25 of the 29 failures, an acknowledged value was missing. They were not traced. The oracle excuses the stamp clock's known errors, so the seeds count only what the prototype broke.

The prototype fixed seven directed cases, all late expiries, and broke seven, six by hiding a live value. Its estimate of a reboot trusts the wall clock from before that reboot. A value that was written
under slow clocks is therefore hidden for good if they are corrected around a reboot. It was not kept, so the lag and downtime records stay.

## Local fixes

| Change | Test that it fixed |
|---|---|
| `OffsetHistory` dates a write by the outages before it. It replaces a special case for restores. | [VE-40](bugs/VE-40.md), and the second case of [VE-11](bugs/VE-11.md) |
| `Version.timelineTag` replaces the extra millisecond of TTL. | The unconfirmed case of [VE-12](bugs/VE-12.md) |
| A kernel suspension is downtime. | [VE-29](bugs/VE-29.md) and [VE-39](bugs/VE-39.md), without a hypervisor |
| The guard against queued writes applies after a start. | [VE-48](bugs/VE-48.md) |
| A lag keeps the gaps between its pauses. | The second pause of [VE-41](bugs/VE-41.md) |

## Wrong guesses

- *`CLOCK_BOOTTIME` can drive the stamp clock.* A kernel can take the length of a suspension from the real-time clock, and the cluster adopts the highest stamp clock. One wrong host would hide every value for ever. Weir uses only the fact of the suspension.
- *A second stop cannot be told from a longer first one.* That holds only if both nodes stop.

## A lag that shrinks

A node that stops after a lagging write jumps by the lag plus that stop ([VE-12](bugs/VE-12.md)). A lag therefore names the timelines of its writes (`LagSource`).
A node that has not stopped since it had such a timeline sums its jumps, and the sum is final once its clock is confirmed. Reads use a timeline's highest sum once one is final.

The highest, and not the least: two nodes of the timeline can have a hidden pause, and their sums include it. Freeing and the watermark keep the upper bound.
A lag from release 0.3.0 never shrinks.

All lags first shared one range and one length. If a longer lag had slow wall clocks, it prolonged the values of a shorter one, and `longerLagOfTwoOtherNodesProlongsNoValue` failed in both forms.
Each source now has its own range and length, and a read takes the highest among those that contain the version. That adds 65 bytes for each source to a frame that carries a lag.
150 seeds each of `LAGGING_CLOCKS` and `SUSPENSIONS` pass.

## Any number of lags

The sources beyond the eighth first shared one entry, and only eight gaps were kept, because every frame carried the lag.

| Option | Outcome |
|---|---|
| No limit | Reasoned. A reboot of 120 nodes could add 10 KB to every frame for a whole TTL. |
| A bounded summary in frames, and the list in clock samples | Reasoned. A receiver must apply, save and forward the summary until it has the list, and its sender can die first. |
| The list once per connection | Reasoned. A queue can drop a frame after it was encoded. |
| **A digest in place of the lag, for a peer that has sent that digest** | Chosen (`FrameStateCodec`). A process that has not sent it, as after a rollback, drops the frame and sends its state, which resets the sender. |

The horizon now drops each source by itself, so the list holds only the lags of writes that are still remembered.

## Left open

Superseded by [pause-receipts.md](pause-receipts.md).

In the rest of VE-41, one node knows that a value is older than its lag says. The value expires late, and nothing is lost. These were reasoned, and not built:

| Option | Objection |
|---|---|
| A running peer reports the last stamp at which it agreed with the paused node | A node that resumes from a memory snapshot uses those stamps again, so live values would be hidden. |
| The third replica's reply excludes a coordinator's earlier writes | It leaves direct writes, and other nodes' values with the remaining stamps. |
| Paused nodes tag their copies, and an untagged copy wins | Every path out of the store must tag, and a quorum of the two paused nodes needs the third. |
| Paused nodes extend the TTL of each value that no running replica has, and withdraw the lag | A replica must tell its own copies from repaired ones, also after a restart. |
| A freed copy hides the others in a read | It misses a quorum of the two stopped nodes, and a file that is still open proves no age. |
| A node that frees such a value removes its version, and repair spreads that | A key without versions is invisible to the comparison by time. |
| Each write's reply counts as a clock sample, and the coordinator publishes the last one | The other paused node learns that limit only after the pause. Replies that wait during the pause and direct writes stay, so the window narrows but does not close. |
