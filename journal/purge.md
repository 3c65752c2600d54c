# Freeing expired keys while the watermark stands still

Status: modelled in `model/purge.pml`, and built in `Purger`.

## Problem

The watermark needs a report from every member. With one node down, 20 nodes each kept 0.95 keys per write and about 95 bytes of index. At the fleet's rate
all disks would be full in a calculated 16 to 28 hours.

## No proof covers a zone

An isolated zone must keep writing, and looks like a dead one. The others can therefore never prove that they hold every acknowledged write. A lease would end the
zone's writes, but not reveal those it has taken. So [fencing](bounded-holders.md) cannot keep a zone's outage from filling the disks. Whatever frees space must be safe although
acknowledged writes are missing.

## Options

| Option | Assessment |
|---|---|
| Leave absent members out of the horizon | Reasoned. Their writes would arrive below the watermark. A context's floor would cover them unseen. No comparison by time would find them, so a transfer could drop them. A returning zone would list all its metadata twice. |
| Let every merge ignore the markers that its clock has passed | Reasoned. This was the first design's merge, which had 27 bugs ([markers-and-bounds.md](markers-and-bounds.md)). |
| Keep a filter of the forgotten keys | Reasoned. It still grows, and a false positive refuses a write. |
| **Keep the watermark, and purge only keys of which everything has expired** | Chosen. The merge, the floors and the repair by time are unchanged. |

## Protocol

Each node keeps a *minimum horizon* for its writes, `node.absence_timeout_ms` behind its stamp clock. While the view shows an overdue member, it also raises its horizon floor, two rounds behind that.
The saved floor is the *purge time*. The timeout removes no value: a purged key has none.

| Rule | Mutant |
|---|---|
| A new write has at least the minimum horizon, so no purged marker covers it when an absent node brings that marker back. | `KEEP_OLD_HORIZON` |
| A node refuses a write whose horizon is below the purge time. | `ACCEPT_BELOW_PURGE_TIME` |
| It purges only after it has merged the writes that it admitted earlier. | `PURGE_BEFORE_QUEUED_WRITES` |
| A copy learns the floor of each source that it syncs from. | `CATCH_UP_WITH_OLD_VIEW` |
| A replica purges only below the time to which it has pulled from another one. Every earlier `OK` write has then met its successor. | `PURGE_WITHOUT_SYNC` |
| Both are caught up during that pull. | `SYNC_FROM_OLD_DISK` |
| A hint is not purged, since an expired write still replaces a lower sequence. It is deleted once two replicas have it. | `PURGE_HINTS` |

A key is purged whole or not at all. Collection also drops a delete's tombstone beside a surviving sibling, and repair finds the delete only through that tombstone.
That is sound only below the watermark.

**Wrong at first.** The first version had no rule for the catch-up. SPIN found an empty disk with an old view that filled itself from a purged replica, and then
acknowledged a covered restart together with the returning one.

Four more errors were outside the model:

| First version | What showed it | Rule |
|---|---|---|
| The minimum horizon was the cluster's horizon. | Reasoning: a node forgets a lag once that horizon passes the lagging writes, and then hides them early. | `StampClock` keeps the two apart. |
| The watermark followed the raised floor. | `PurgeTest.valueOfARebootedZoneLastsItsTtl`: a value with a TTL of 60 s was hidden after 10 s. | A node reports deliveries only up to the cluster's horizon. |
| A node raised its minimum horizon only when its view showed an overdue member. | Two random seeds: the floor refused writes without a writer, which cannot always be stamped again. | Every node raises it, whatever its view. |
| Quorum reads hid every restart until the watermark had passed the higher sequence. | An independent tester (a model): once a purged marker had returned, 100 of 100 restarts with an `OK` read as empty. | A restart that was stamped more than the timeout after that bound is shown. All nodes need the same timeout. |

## A purged marker that returns

A complete copy that lacks a marker took it for [that of an old disk](orphaned-writes.md#040-never-discard), and kept the values that it covers without their writer.
After a purge that was wrong, and 3 of 500 seeds of `PURGES` failed.

| Option | Assessment |
|---|---|
| No marker below the purge time is late | Reasoned. An old disk's marker would remove an acknowledged restart. |
| Purge no key that was written below the complete time | Reasoned. Nothing would be freed during the first TTL of an outage. |
| **Flag each value that arrives below the purge time** | Chosen. Most writes of a returning zone get a second version until the watermark passes them. That cost was not measured. |
| Keep the value under its writer, with another digest | Reasoned. A context that saw the value would not replace it. |
| Trust a marker whose source is complete beyond it | Reasoned. A complete replica can pass on an old disk's marker. |
| An old disk reports itself | Built in 3ddf4883, and reverted. |

In that commit, a disk was old if a peer's horizon exceeded the disk's last contact with any peer. It published the end of its stamps, and a marker that a purge can have removed was late only below that end.
Of the seeds 1,000 to 1,999, it fixed 1,047 and 1,492. It had two faults:

- An independent tester (a model) found by reading that two old disks which meet each other first never report. Their marker could then remove an acknowledged value, which is worse than the sibling.
- A fenced node reports too, and one number stood for all disks, so seed 1,222 still failed.

A value that a copy lacks below its purge time never got `OK`. The copy adds a derived tombstone as its flag, and no marker whose bound has passed is late for a flagged value.
Purge times are saved with the complete times. A copy also adopts the purge time of each source that it has synced from, for flags only.
Without that, a refilled copy kept the sibling until its own first purge, as the second form of `PurgeTest.lateLowerSequenceKeepsItsWriter` showed. By reading, a value that arrives during the refill still needs another replica's flag.
A missing flag keeps the value. `PurgeTest.expiredMarkerOfAnOldDiskRemovesNoAcknowledgedValue` guards that side.

Seed 1,749 failed with or without these changes. Its trace matches the [second limit](#limits-that-any-purge-has), which the oracle now models.

## Measured

`tools/reproducers/absent_nodes_fill_disks.py` runs 9 processes on a busy machine, with 2,000 new keys a second. The TTL, the grace period and the timeout are 10 s each, and the outage lasts 4 minutes. Each row is one run.
The figures are sums over the running nodes, in the last two thirds of the outage.

| Absent | Build | Keys | Hints | Disk |
|---|---|---|---|---|
| Two unrelated nodes | 0.3.0 | Rising to 1,562,000 | Rising to 329,000 | Rising to 332 MB |
| | With the purge | 148,000 to 224,000 | At most 19 | 222 to 248 MB |
| One of three zones | 0.3.0 | Rising to 1,545,000 | Rising to 489,000 | Rising to 315 MB |
| | With the purge | 131,000 to 213,000 | At most 97 | 198 to 226 MB |

No write failed. The second row's generator was short of CPU time, and averaged about 1,200 keys a second; the fourth's about 1,800.

Two later runs at 5,000 keys a second, with history in sorted runs, exceeded the script's limit of 15% growth: the key count peaked at 491,000 after 398,000, and at 910,000 after 568,000.
The script assumes a constant rate, and the generator fell behind and then caught up. Near the second peak, one node held 38 s of its writes, which is what the settings give. In the first run, 26 of 657,500 writes
got `UNAVAILABLE`; the cause was not traced.

## Limits that any purge has

- **A lower sequence that no replica has seen.** The absent zone holds the only copies of a `HINTED` value with sequence 5 and no TTL. Sequence 6, with a TTL, is written to the others and purged.
  When the zone returns, 5 appears. The others saw exactly what they see of any history key, so they either keep all such keys or this happens. No value is lost. The search `HINTED_LOWER_SEQUENCE` and `PurgeTest.hintedValueOfAnIsolatedZoneOutlastsItsPurgedSuccessor` show it.
- **A higher sequence with a lagging stamp.** Two nodes reboot after an outage longer than the TTL, the grace period and the timeout together, and acknowledge a write before they reach the others. Its bound
  is below the horizon of its predecessor, which stays as a sibling until the writer's next write.
  In the equal history, the two reboot at once with wall clocks that are fast by that outage, acknowledge the write, and are paused with both clocks for as long. The lower sequence is then a restart, and must stay.

## Bounds of the model

It has three replicas, one fallback, one writer, one empty disk and one step of each time. Contexts, retries and lagging clocks are not modelled.
