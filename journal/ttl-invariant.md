# A TTL ends only on monotonic proof

[copy-age.md](copy-age.md) supersedes this entry for freeing. It still describes how reads hide a value.

## Problem

The [stamp clock](stamp-clock.md) never runs faster than real time, but a clock that has stopped jumps forward when it meets one that has not.
A write stamped before the jump then looks older than it is. Wall time covered for that, in the write's bound and as a second condition for
freeing. Each use of wall time was a defect:

| Case | Effect | Test, which failed before |
|---|---|---|
| Two nodes restart cut off, with slow wall clocks | An acknowledged value was freed at once. | `LaggingStampTest` |
| The same with correct clocks, and a later start under fast ones | It was freed early. | `laterStartUnderFastClocksFreesNothingEarly` |
| All wall clocks step forward while a member is down | A marker stayed for the length of the step. These were the 2 failures in 82,000 seeds. | `forwardStepWhileOneMemberIsDownProlongsNoMarker` |
| Fast clocks at the upgrade | The stamp clock started in the future, and ended the old values. | `UpgradeTest.fastClocksAtTheFirstStartEndNoValueEarly` |
| A write under slow clocks, then an outage of all nodes | It was hidden for good. This one was not known. | `ClusterMonotonicClockTest.valueWrittenUnderSlowClocksOutlastsAnOutageOfAllHosts` |

## Invariant

**A value is freed, and a marker forgotten, only when monotonic clocks have measured its whole lifetime. A jump is not a measurement.**

Bounds are now the stamp plus TTL plus grace. The estimate of the highest stamp, the saved wall offset, the detection of outages by that offset and
the rate limit on the expiry clock are gone. The first clock after the upgrade starts from the latest timestamp in the data.

## Options for the jump

| Option | Outcome |
|---|---|
| Count a TTL from the moment that the horizon passes the write | It needs no other state, and is safe even if a clock stops unnoticed. But nothing expires while a member is down, so one dead node fills the disks. |
| Limit the horizon to 65/64 of real time, which the rounding of bounds would absorb | Each hour that any member is down delays collection for 64 hours. A large cluster would never catch up. |
| Give the write a provisional expiry, and fix it on confirmation | After a power loss that one node does not survive, every write is provisional and must be rewritten later. |
| Send the remaining TTL with each copy, as DNS does | A restarted node cannot count its downtime, so every rolling restart prolongs TTLs. |
| Set the cluster's clock back to the lagging one | It prolongs every value, and breaks the saved floors. |
| Refuse TTL writes on an unconfirmed clock | It breaks promise 5. |
| **Remember which stamps an unconfirmed clock issued, and discount a jump for those** | Chosen. Nothing happens unless two nodes acknowledge writes while lagging. |

## Mechanism

- A clock is unconfirmed after a start or a forward step of the wall clock. A round trip to a confirmed peer confirms it, as do round trips to all
  members, or a horizon above its restart. A confirmed node refuses a stamp that is 2.5 s behind, so a lagging write needs two unconfirmed nodes.
- Those nodes save a range of stamps, 30 s ahead, before they acknowledge. They renew it halfway, so only the first writes wait for a save.
- A jump turns the range into a `StampLag`. It is merged by maximum, and dropped when the horizon has passed its highest bound. Reads subtract it, freeing
  waits for it, and each member reports a floor that is lower by it.
- The range has the highest difference between stamp and wall time. Under correct clocks that excludes the writes that the running nodes stamped with the
  same numbers, so they expire and are freed on time.
- The lag must arrive before the value, whichever of the many messages carries that. It is therefore a trailer on every frame while a node is unconfirmed or
  knows a lag. A frame from a node that is behind and has unconfirmed writes is dropped, and answered with the receiver's clock.
- Clocks that agree share a *timeline id*. Without it, after a power loss with one node dead, every later restart would count its downtime as a lag, and a
  delayed frame would look like a lagging sender.

## What cannot be told apart

**Downtime.** In one history all nodes are down for an hour, with correct clocks. In the other they are down for a minute, and start 59 minutes fast.
Every disk and clock reads the same in both, and a value with a TTL of 30 minutes has expired in the first only. Either answer is wrong in one of them. The
same holds for a backup and the upgrade. Nothing is freed in either. By default reads follow the wall clocks, because the first history needs no
clock fault and the design makes expiry absolute. `ttl.count_downtime=false` takes the other side, and half of the seeds run it. A process restart
in the same boot is measured ([VE-11](bugs/VE-11.md)), so this takes a reboot of all hosts.

**A restore** must use wall time for bounds too. A bound of a full TTL from the restore would let an expired value's marker replace a sequence that the writer has
restarted since, with all clocks correct. The backup is unchanged by a restore, and `BackupTest` shows that repeating it under corrected clocks works.

**A second stop.** Two cut-off nodes acknowledge a write, stop for an hour and rejoin. Or they lag by an hour, have wall clocks that are an hour slow, acknowledge the
write, restart and rejoin. Their disks are equal, and no one else saw the write. Weir assumes the second, so the value lasts an hour longer.

**An unnoticed stop.** A hypervisor pauses both clocks of two hosts for an hour. They resume, acknowledge a write and restart. That equals a write just before an ordinary
power loss of the two. Only the first option above is safe here. Without the restart, two unexplained jumps make a lag of the recent writes ([VE-15](bugs/VE-15.md)).
One paused host is harmless, because its peers refuse its stamps.

**Empty nodes** refuse writes until a member gives them the stamp clock. That is inherent: they also have no ring, and a clock of their own would let wall time back in.

## Wrong guesses

- *Timeline ids are enough to avoid false lags.* In 8 of 300 seeds an expired value was visible, mostly because a new cluster stayed unconfirmed until its first horizon. Round trips
  to all members now confirm at once, and a confirmation is saved.
- *Every accepted write belongs in the range.* A write from a confirmed coordinator that was ahead stretched the range over the healthy nodes' writes.
- *An unnoticed stop needs two paused hosts.* One is enough if it confirms a restarted node.
- *Sampling can wait for the latest timestamp to be read.* One seed in 24,000 failed that read, and the node never got a clock. Only the start of a first clock waits now.
- *One lag is enough for all the writes.* A pair that jumped twice gave its later writes the sum. The record now also has the highest true difference between stamp and wall time,
  which gives each write its own lag under correct clocks.
- *Only acknowledged writes matter.* In 1 of 4,000 seeds of the new profile, a resumed node that was cut off stored its own lagging write. That write replaced an
  acknowledged value, and then expired early. A resumed node now stores its own writes only after it has heard a peer, as after a start, and tracks them.
- *Dropping any frame is harmless.* In 1 of 17,000 seeds a write failed, because its only other node had just jumped. Writes and their replies are no longer dropped:
  the replica checks the stamp itself, and its refusal makes the coordinator stamp again.
- In 20 of 8,000 seeds a value outlasted its TTL under correct clocks. The ten that were traced had a second stop, or a suspended node that read an unconfirmed peer's
  old frames. The oracle now allows a lag there. That is weaker than before, when these seeds expired on time by trusting wall clocks. The old frames were a bug ([VE-34](bugs/VE-34.md)), and are no longer excused.

## The oracle

Survival was excused whenever several wall clocks were wrong. Now nothing but an unnoticed stop excuses a missing copy on disk. A read is also excused if wrong clocks measured a
downtime. Expiry under wrong clocks, which was unchecked, is due an eighth of the TTL late. That bound is new in the product too: before, a value written under
fast clocks lasted until the watermark passed it. An eighth covers a monotonic clock that chrony slews by its default limit of a twelfth. Two profiles draw the combinations.

The allowance for the watermark stays at 12 s, because 6 s predates the two floors of 2.5 s. In healthy simulated clusters of 3, 6 and 9 nodes, the watermark lagged by
at most 12.2 s with a grace period of 5 s, and 13.2 s with 12 s. That is 5 s of floors, a step of 1 or 2 s, and twelve timers of about 0.5 s.

Each part of the mechanism was removed in turn:

| Removed | Failing seeds of 800 with `LAGGING_CLOCKS` | Failing cases of 12 in `LaggingStampTest` |
|---|---|---|
| The lag record | 6 | Not run |
| The lower floor | 0, because these lags are under 20 s | 7 |
| The delay of freeing | 2 | 6 |
| The trailer | 2 | 4 |
| The timeline id | Not run | 1 |

## Runs

On b7258bf9, 3 of 18,000 seeds failed, and none of 3,000 with `LAGGING_CLOCKS`.

- Seed 1907528: a new node had no stamp clock yet, so it assumed an outage, and fast wall clocks hid a live value from its quorum read. Such a node now refuses that read.
- Seed 1908351: a forward step of the wall clock made a coordinator refuse its own copy of a write that it had stamped before the step. Such a stamp cannot lag, and is now accepted.
- Seed 1900012 has no clock fault. A delete was remembered for 19 s, where the oracle allows 17.6 s. The cause was not found.

The cost of the trailer was not measured. A confirmed clock with no lag sends none.

## A retry that was stored before its lag was saved

In seed 7079138 of `73bcd984`, a value with a TTL of 15 s was gone after 9 s. Two resumed nodes stored a retry of it with a lagging stamp while their stamp clocks could not be saved, and then lost power.
They had not acknowledged the retry, so the invariant held as it was stated. But two copies of one write merge to the lower stamp, so the retry aged the acknowledged value, and no lag record covered it.
A node now saves the range before it *stores* such a write. The first directed test passed without the fix, because the simulated power loss had kept the unsynced blob. It now also asserts that nothing was stored.
