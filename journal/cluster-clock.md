# One cluster clock

## The problem

The [stamp clock](stamp-clock.md) of 0.4.1 stopped during outages. Its stamps then lagged, and each later jump had to be kept from counting as the age of a write. [Lags](ttl-invariant.md), timelines,
[receipts](pause-receipts.md), arrivals, downtimes, restore periods and backward steps all compensated for that, and a trailer of up to about 300 bytes took them to every node before any version.
39 bugs had this cause (model-labelled), and the fixes did not converge: VE-70, VE-80, VE-83 and VE-86 are four versions of one history.

## The design

1. The clock counts an outage itself. A stopped node takes a running peer's value, and otherwise two stopped nodes take the lower of their estimates from wall time. Nothing records or corrects a jump.
2. A read hides a value once both the stamp clock and wall time have passed its expiry.
3. A write whose clocks may be behind is flagged, and only a measured age hides it.
4. Only a measured age frees a value, or lets the watermark collect it.

[docs/time.md](../docs/time.md) has the rules and their limits. The first commit deleted 5,112 lines of production code and added 1,222, of which 300 read the records of earlier releases.
A value with a TTL is 12 bytes smaller, as it has no timeline tag and no arrival, and an unconfirmed one 4 bytes. A frame's header is 16 bytes longer. These sizes are counted from the encodings. CPU time was not measured separately.

## What the abstract model had not shown

The design was checked in a model of one key. Each of these came up only in Java.

### The upgrade must not advance the clock

The plan was to advance the clock by the recorded downtime at the first start. Zone by zone, the upgraded nodes would then stamp days ahead of the others, which they cannot reach. A writer's
sequence 8 on the new side would be later than the whole period of its sequence 9 on the old side, and both would stay. The model's join gives exactly that. `ClockUpgradeTest.laterSequenceOfTheEarlierRelease…` has the history.

The jump also hides values early. We ran 150 random histories of outages, isolated reboots, slow wall clocks and hidden pauses in the simulator of 0.4.1, and took the blobs and values of 724 nodes.
For each of the 11,656 copies we compared the time at which 0.4.1 and three migrations hide it, with a tolerance of 1 s:

| Migration | Equal | Hidden before its TTL | Shown again | Hidden later | Hidden sooner, but after its TTL |
|---|---|---|---|---|---|
| Keep the clock, and ignore the old records | 7,574 | 854 | 803 | 2,202 | 223 |
| Advance the clock by the downtime | 10,342 | 1,091 | 0 | 0 | 223 |
| **Keep the clock, and freeze the old records** | 11,653 | 0 | 0 | 3 | 0 |

The second row lacks the other half of the plan, which was to treat lagging versions as unconfirmed. That would have saved some of the 1,091, but not the writes under slow wall clocks, which had no lag.

`LegacyExpiry` is the frozen record. It shifts the expiry stamp of old versions, and nodes merge theirs with each clock sample. It omits the receipts that exempted single writes from a hidden pause, so such a write can
last longer by that pause, which is the likely cause of the three late copies. The histories had no restores. `Format4ClockTest` and the archive of 0.4.1 cover those.

There are two costs. The clock of an upgraded cluster stays behind wall time, so a standby sees its periods end early by that offset. And if a clock was unconfirmed at the upgrade and jumps afterwards, its lag
reaches the other nodes with the next samples, not before the values. A write that was also under a slow wall clock can be hidden for those seconds.

### A jump looked like a memory snapshot

A running node whose clock is behind a peer's may have resumed from a snapshot, so it catches up again and leaves Raft. Now a restore, or a kernel suspension of all hosts, makes every node jump. With one replica down,
no catch-up would finish, and reads would fail.

The clock therefore has a second value, its measured time, which never skips or slows. Both are adopted by maximum, and only a jump of the measured time is a standstill.
The measured time is exactly the clock of 0.4.1. It replaces the trailer's other job, so both values are in every frame's header.

At first it was the stamp minus the skipped time, and so it slowed with the stamp. A process that had been stopped for over two minutes then returned 2 s ahead, and all others took themselves for snapshots.

A rebooted pair that has estimated its downtime still jumps in its measured time when it rejoins. That needs no second catch-up, and at first caused one, which failed reads. It now counts only if the stamp jumps too,
or if the kernel had suspended this process.

### The change feed relied on a clock that counts no downtime

After a rollback of all disks, the old clock had to run through the cursor's stamp, while in the same history it jumps over it. The estimate now jumps over it too, and four tests showed cursors that did not expire.
A cursor carries the stamp minus the measured time, and a node repeats its check for the stamp plus what has been skipped since. Two outages between two reads of a cursor can now expire it needlessly.

### The age of an unconfirmed copy

| Option | Result |
|---|---|
| The uptime of the value's file, and the shared age map | A segment stays open for a whole TTL, and the map stalls while a member is down, which is the usual reason for the flag. |
| `EXPIRED` wins the join | Range pages and backups use that kind for values that wall time hides, so a wrong clock could free a value. |
| An uptime in each copy, and a flag in replies | Built first. A replica that got its copy by repair started at age 0. |
| **An uptime in each copy, and its age in replies** | The join takes the higher age, and a store turns it back into its own uptime. |

The stored uptime names its directory, and a store overwrites it in every delta, because it could have come back from a discarded disk.

One case remained with correct clocks. A replica that had been down had a younger copy, and showed the value again once the others had collected their expired entries. The model counts that as late expiry and allows it.
An unconfirmed entry is now collected only once the shared age map proves its TTL, which holds for every copy.

### Smaller corrections

- The watermark can now pass the bound of a live value. Reads and writes that collect a state limit it first (`KeyState.limitWatermark`).
- At first only values waited for their measured age before a collection, and replaced entries did not. A copy of the model with this rule and with transferred ages had no violation in 30,000 histories.
  That was a wrong conclusion, because the model relaxes its checks for revivals under clock faults: after a jump, the entry of a deleted value was collected early, and the value could return.
- A whole file is still freed only once wall time agrees, because files of formats 1 to 3 have estimated TTLs. That can only delay the return of disk space.
- The sibling limit goes by the stamp clock alone. With both clocks, values that a measured age had hidden blocked their key, as in [VE-13](bugs/VE-13.md).
- Two stopped nodes wait 300 ms for a running peer. Otherwise two hosts with fast clocks could move a running cluster.
- A client advances a clock sample at the full rate for 1.5 s, and a slowed clock would refuse that stamp. Samples are therefore 24 ms low, and released clients need no change.
- A restart began at the end of the latest stored time bucket, up to 1 s ahead. The random simulation showed those gains adding up to 3 s, which flagged every write. It now begins at the bucket's start.

### The stamp clock as a measured age

A read needed both clocks, so a backward step of the wall clocks showed expired values again, and prolonged them for as long as a member was down. The stamp clock is distrusted only because it can jump.
`ClockSkip` now records its last jump, and a confirmed value with a later stamp is hidden by the stamp clock alone. A margin of 1 s leaves the exact time to wall clocks that agree.

At first only estimates and restores counted as jumps, and each node kept its own record. Two tests of `LaggingStampTest` then hid a value early: most hosts had had a hidden pause, so their wall time had protected it.
A standstill of a running node now counts too, and clock samples carry the latest jump. A sample is 8 bytes longer, and frames are unchanged.

## What got worse

- A write of two nodes after a hidden pause is hidden early by that pause ([VE-15](bugs/VE-15.md)). Receipts had covered that unless a node also rebooted.
- A backward step of all wall clocks can show an expired value until its measured age has reached its TTL ([VE-43](bugs/VE-43.md)). On real processes, values were read 28 s after their expiry when all nodes restarted under clocks that were 60 s slow.
  That now concerns only values from before the clock's last jump.
- An unconfirmed value expires late by the downtime of its replicas. If the older copy is only on a fallback, reads can hide it and show it again with correct clocks ([VE-83](bugs/VE-83.md)).

The simulated store measures an uptime for each second of writes, and so hides values sooner than the real one, which has one for each file. `ReclamationTest.unconfirmedValuesExpire…` checks the real store.
