# Bugs

Each file says who found the bug, how it showed, its cause, its fix, its tests and what the fix cost. The prefixes stand for storage, versions, backup, the feed, membership, clients, time limits and checks.
[The cost of all fixes](../cost-of-fixes.md) was measured together.

| ID | Bug | Status |
|---|---|---|
| [ST-1](ST-1.md) | A restart with slow clocks destroys values without a TTL | fixed |
| [ST-2](ST-2.md) | One corrupt value drops the intact siblings and deletes of its key | fixed |
| [ST-3](ST-3.md) | A fast clock turns a lost segment into an expired one | fixed, with a known issue |
| [ST-4](ST-4.md) | A node whose directory was deleted keeps acknowledging | fixed |
| [ST-5](ST-5.md) | After large refused writes, no node can start again | fixed |
| [ST-6](ST-6.md) | Reads of a key with 64 values of 1 MiB stop its replicas | fixed |
| [ST-7](ST-7.md) | Expired values exhaust the heap in reads and repair | fixed |
| [ST-8](ST-8.md) | A key that merges beyond the limits cannot be copied or read | fixed |
| [ST-9](ST-9.md) | One corrupt byte makes the sweep exhaust the heap | fixed |
| [ST-10](ST-10.md) | The end of a disk stall stops a healthy repair source | fixed |
| [ST-11](ST-11.md) | A node whose disk reads stall runs out of heap | fixed |
| [ST-12](ST-12.md) | A full cluster serves no quorum read after a reboot | fixed |
| [ST-13](ST-13.md) | A corrupt index block leaves the process hanging in its start | fixed |
| [ST-14](ST-14.md) | Status is `HEALTHY` while a node's values are unreadable | fixed |
| [ST-15](ST-15.md) | A full disk can refuse deletes or stay full | partly fixed |
| [ST-16](ST-16.md) | Unbounded waits for the clock, exceptions in reads, and long scans | fixed |
| [ST-17](ST-17.md) | Adding nodes to a full cluster frees nothing | fixed |
| [ST-18](ST-18.md) | A replay drops the intact writes after a corrupt frame of the same commit | fixed |
| [ST-19](ST-19.md) | Plain reads and writes of 1 MiB values stop a node | fixed |
| [ST-20](ST-20.md) | A data path that is briefly unavailable drops intact keys | fixed |
| [ST-21](ST-21.md) | A second start hides a lost log tail or an old store | fixed |
| [ST-22](ST-22.md) | The scrub never checks an open segment | fixed |
| [ST-23](ST-23.md) | The metadata of keys with many writers exhausts the heap | fixed |
| [ST-24](ST-24.md) | The first reads of a key over 8 MiB fail on a healthy cluster | fixed |
| [ST-25](ST-25.md) | A node with a full disk cannot start after the upgrade, and is not restarted | fixed |
| [ST-26](ST-26.md) | One read of a key over 32 MiB fails other clients' reads | fixed |
| [ST-27](ST-27.md) | States over 256 KiB can exceed the state cache | fixed |
| [ST-28](ST-28.md) | A restart after a repaired corruption counts as a lost disk | fixed |
| [ST-29](ST-29.md) | A signal during a start destroys the evidence of an intact directory | fixed |
| [ST-30](ST-30.md) | Intermittent read errors destroy intact values | partly fixed |
| [ST-31](ST-31.md) | A node whose disk reads block is `HEALTHY` | fixed |
| [ST-32](ST-32.md) | A ring of 16,384 partitions fills the heap and the disk of empty nodes | fixed |
| [ST-33](ST-33.md) | Read errors of one file destroy intact history | fixed |
| [ST-34](ST-34.md) | A node reports `HEALTHY` before it has checked a damaged run | fixed |
| [ST-35](ST-35.md) | A wrong wall clock keeps history on disk | fixed |
| [ST-36](ST-36.md) | A full cluster stays full after its large history values are deleted | fixed |
| [ST-37](ST-37.md) | A segment whose history is all deleted is not removed | fixed |
| [ST-38](ST-38.md) | A slow flush leaves the log and the replay without a bound | fixed |
| [ST-39](ST-39.md) | A running flush loses its disk space to other writes | fixed |
| [ST-40](ST-40.md) | Imports of runs wait without a limit, and stop every flush | fixed |
| [ST-41](ST-41.md) | Every user of a host can read a node's data | fixed |
| [ST-42](ST-42.md) | A burst is refused although the disk has room for it | partly fixed |
| [ST-43](ST-43.md) | A replay merges a removed hint with a later one | not a bug |
| [ST-44](ST-44.md) | Low disks store new writes, but never the acknowledged ones that they missed | fixed |
| [ST-45](ST-45.md) | A full node never applies the deletes that it missed | fixed |
| [ST-46](ST-46.md) | A bad sector and a peer's refill wait for each other | fixed |
| [ST-47](ST-47.md) | Two nodes with one bad sector each never repair them | fixed |
| [ST-48](ST-48.md) | A bad sector that must be kept stops the refill of readable keys | fixed |
| [ST-49](ST-49.md) | A skipped write returns after its partition has moved | fixed |
| [ST-50](ST-50.md) | An unreadable directory of skipped segments prevents a start | fixed |
| [ST-51](ST-51.md) | A replay merges a refused write whose refusal record is corrupt | fixed |
| [ST-52](ST-52.md) | A node without partitions never ends the hold of its skipped writes | fixed |
| [ST-53](ST-53.md) | A forced removal beside 0.3.0 raises a false `DATA_LOSS` on a node with skipped writes | fixed |
| [ST-54](ST-54.md) | An unconfirmed value that is copied from a sorted run loses its age | fixed |
| [VE-1](VE-1.md) | A skipped sequence check let a superseded context remove a key's only value | fixed |
| [VE-2](VE-2.md) | Four acknowledged writes left a key empty | fixed |
| [VE-3](VE-3.md) | An old context removes a restarted sequence under the writer floor | fixed |
| [VE-4](VE-4.md) | Collection under a writer floor stops every replica | fixed |
| [VE-5](VE-5.md) | Refused writes entered through a fallback's spare copy | fixed |
| [VE-6](VE-6.md) | Refused writes lock a key for ever | fixed |
| [VE-7](VE-7.md) | A retry through a node that had just started revived an expired value | redefined by the contract |
| [VE-8](VE-8.md) | A `SUPERSEDED` write appeared after one disk was lost | fixed |
| [VE-9](VE-9.md) | A restarted sequence made a key's quorum reads fail while any member was down | fixed |
| [VE-10](VE-10.md) | Past 256 writers, a retry revives a deleted value | partly fixed |
| [VE-11](VE-11.md) | Fast clocks at a restart of all nodes hide live values | fixed, with a documented limit |
| [VE-12](VE-12.md) | The lag of two restarted nodes prolongs other nodes' values | fixed |
| [VE-13](VE-13.md) | After fast clocks are corrected, a key without siblings refuses a 65th | fixed |
| [VE-14](VE-14.md) | A made-up context hides later writes, or stops nodes | fixed |
| [VE-15](VE-15.md) | A pause that is hidden from both clocks frees a value early | documented limit |
| [VE-16](VE-16.md) | A node that resumes from a memory snapshot reuses dots and keeps its vote | fixed, with a documented limit |
| [VE-17](VE-17.md) | One bad horizon spreads, is saved and blocks every write | fixed |
| [VE-18](VE-18.md) | `repair verify` fails although no write is missing | fixed |
| [VE-19](VE-19.md) | At the metadata limit, a known writer cannot delete its value | fixed |
| [VE-20](VE-20.md) | A restart of all nodes revives expired values | fixed, with a documented limit |
| [VE-21](VE-21.md) | Writes to other keys fill a key's metadata | fixed |
| [VE-22](VE-22.md) | An uncounted outage lifts the sibling limit | fixed |
| [VE-23](VE-23.md) | `SUPERSEDED` rested on a write that one node held | fixed |
| [VE-24](VE-24.md) | A replay stored a refused write | fixed |
| [VE-25](VE-25.md) | A context of 0.1.0 removed a restarted sequence | fixed |
| [VE-26](VE-26.md) | A delayed own copy is overtaken by the next write | fixed |
| [VE-27](VE-27.md) | A delayed own copy lets a fallback store a refused write | fixed |
| [VE-28](VE-28.md) | A jump of the stamp clock that arrives in small steps is not noticed | fixed |
| [VE-29](VE-29.md) | A node that reboots cut off shows expired values to STALE reads | fixed, with a documented limit |
| [VE-30](VE-30.md) | Two rebooted nodes that meet first prolong the values of an unconfirmed cluster | redefined by the contract |
| [VE-31](VE-31.md) | Reads of a key with many markers stalled other keys | fixed |
| [VE-32](VE-32.md) | One node that stops twice prolongs values | fixed |
| [VE-33](VE-33.md) | A restarted sequence is refused after a context replaces its value | fixed |
| [VE-34](VE-34.md) | A host's suspension counts as the lag of other nodes' writes | fixed |
| [VE-35](VE-35.md) | An outage does not count if the hosts that stopped first start first | fixed |
| [VE-36](VE-36.md) | With one replica down, a write with a TTL takes two syncs | fixed |
| [VE-37](VE-37.md) | A link with a delay of over 2.5 s stalls the metadata log | fixed |
| [VE-38](VE-38.md) | Two slow clocks of five erase an outage of all hosts | documented limit |
| [VE-39](VE-39.md) | An outage of all hosts does not count if one was suspended | fixed, with a documented limit |
| [VE-40](VE-40.md) | A recorded lag delays expiry after an outage of all hosts | redefined by the contract |
| [VE-41](VE-41.md) | A hidden pause of two hosts prolongs the values just before it | fixed |
| [VE-42](VE-42.md) | One replica that refuses every stamp fails a write | fixed |
| [VE-43](VE-43.md) | A backward step of two hosts revives expired values in `STALE` reads | documented limit |
| [VE-44](VE-44.md) | Two paused nodes that exchange no frames free their values early | fixed |
| [VE-45](VE-45.md) | Corrected clocks leave a lagging value hidden | fixed |
| [VE-46](VE-46.md) | One lagging copy of a restamped write shortens its TTL | fixed |
| [VE-47](VE-47.md) | A clock that starts from an overdue sample records a false lag | fixed |
| [VE-48](VE-48.md) | A process that is paused at its reboot records a false lag | fixed |
| [VE-49](VE-49.md) | A missed retry fails the verification | fixed |
| [VE-50](VE-50.md) | Quorum reads hid a restarted sequence that got `OK` | fixed |
| [VE-51](VE-51.md) | Ranges, scans, backups and direct reads omitted writes that got `OK` | redefined by the contract |
| [VE-52](VE-52.md) | Repair never delivered a retry's bound or a refused write's marker | fixed |
| [VE-53](VE-53.md) | An expired hint removed a later write that got `OK` | fixed, with a documented limit |
| [VE-54](VE-54.md) | A value lost its writer | redefined by the contract |
| [VE-55](VE-55.md) | Quorum reads hid a restarted writer while a replica was down | fixed |
| [VE-56](VE-56.md) | The purge revived replaced values although the disks had room | fixed, with a documented limit |
| [VE-57](VE-57.md) | Writes without a `WRITER` failed on a slow network | partly fixed |
| [VE-58](VE-58.md) | `repair verify` reported missing writes on a converged cluster | fixed |
| [VE-59](VE-59.md) | A write with the context did not lift the metadata limit | open |
| [VE-60](VE-60.md) | A write that got `SUPERSEDED` could appear | fixed |
| [VE-61](VE-61.md) | With a member down, an earlier outage shortens the TTL of a later write | fixed |
| [VE-62](VE-62.md) | An old disk removed a restarted sequence that got `OK` | redefined by the contract |
| [VE-63](VE-63.md) | A retry during a partition brought back a value that its writer had deleted | fixed for the retry; the limit is redefined by the contract |
| [VE-64](VE-64.md) | A delete with a context leaves a value that was preserved after its read | fixed |
| [VE-65](VE-65.md) | The context of a read under fast clocks removed a value that the read had not shown | fixed |
| [VE-66](VE-66.md) | A slow network made a key with expiring values refuse most writes | fixed |
| [VE-67](VE-67.md) | After an upgrade, values that 0.4.0 had preserved survived their writer's delete | fixed where the key still has the original's marker |
| [VE-68](VE-68.md) | During the upgrade, a coordinator of 0.4.0 hid a restart that got `OK` | fixed |
| [VE-69](VE-69.md) | With one node down, the purge started too late, and the others refused writes | fixed |
| [VE-70](VE-70.md) | An old disk made reads show an expired value again | fixed |
| [VE-71](VE-71.md) | A direct write that also went to an empty node was lost | fixed |
| [VE-72](VE-72.md) | A clock fault hides a value up to 4 s before its expiry | documented limit |
| [VE-73](VE-73.md) | A slow network blocked a key whose values a consumer deletes | fixed |
| [VE-74](VE-74.md) | A retry of a preserved value got `SUPERSEDED` | fixed |
| [VE-75](VE-75.md) | A new epoch just before its deadline failed a sequence check | fixed |
| [VE-76](VE-76.md) | Reads omitted or removed a restart that repair would have kept | redefined by the contract |
| [VE-77](VE-77.md) | An unacknowledged write removed a restart that got `OK` while a fallback was down | redefined by the contract |
| [VE-78](VE-78.md) | Reads omit a restart until the one replica that preserves it is read | redefined by the contract |
| [VE-79](VE-79.md) | A longer retry of a preserved value got `OK` and was not stored | redefined by the contract |
| [VE-80](VE-80.md) | A returning node made reads show expired values again | fixed |
| [VE-81](VE-81.md) | A rollback that was detected late revived a deleted value | fixed |
| [VE-82](VE-82.md) | `repair verify` fails on a healthy cluster while its replicas collect a key | fixed |
| [VE-83](VE-83.md) | Two nodes that return together make quorum reads show expired values again | open |
| [VE-84](VE-84.md) | A report after a rollback replaced a true delivery record, and a restart that got `OK` was lost | fixed |
| [VE-85](VE-85.md) | A hint with a conflict was never delivered over a slow link | fixed |
| [VE-86](VE-86.md) | A returning pair that takes a write makes reads show expired values again | open |
| [VE-87](VE-87.md) | A holder that lost its disk before the upgrade vouched for the lost writes | fixed |
| [VE-88](VE-88.md) | A replica that missed the ended sequence loses a restart | redefined by the contract |
| [VE-89](VE-89.md) | A read repair removed a restart that followed its read | fixed |
| [VE-90](VE-90.md) | A write fails if a holder's horizon floor rises during its restart check | fixed |
| [VE-91](VE-91.md) | A write that got `SUPERSEDED` for all its attempts leaves its marker | redefined by the contract |
| [VE-92](VE-92.md) | A new member fails writes while it reaches none of its clock sources | fixed |
| [VE-93](VE-93.md) | A saved context of 0.2.0 can let a replaced restart return | open |
| [VE-94](VE-94.md) | Quorum reads fail for 5 s when two nodes rejoin after a reboot under slow wall clocks | open |
| [VE-97](VE-97.md) | A sequence check runs with the stamp of a stopped clock | fixed |
| [VE-98](VE-98.md) | Replicas keep different values that a client sent with one hash | fixed |
| [BK-1](BK-1.md) | A backup that overlaps a collection cannot be restored | fixed |
| [BK-2](BK-2.md) | The upgrade from 0.1.0 destroys a restarted sequence | fixed |
| [BK-3](BK-3.md) | Raising the grace period in the upgrade destroys values with a TTL | fixed |
| [BK-4](BK-4.md) | Restoring a 0.1.0 backup destroys newer writes | fixed, with a documented limit |
| [BK-5](BK-5.md) | A repeated restore destroys or revives values | fixed |
| [BK-6](BK-6.md) | A restore drops floors, so a backup's deletes have no effect | fixed |
| [BK-7](BK-7.md) | A restore revives a value below the writer floor | fixed |
| [BK-8](BK-8.md) | Restored values are served after their expiry, and fast clocks end live ones | fixed |
| [BK-9](BK-9.md) | A restore undoes an earlier delete, and shortens how long a delete is remembered | fixed, with a documented limit |
| [BK-10](BK-10.md) | A node with an unfinished refill exits at every start after the upgrade | fixed |
| [BK-11](BK-11.md) | One bad restore page stops all replicas | fixed |
| [BK-12](BK-12.md) | Smaller defects of the commands | fixed |
| [BK-13](BK-13.md) | A floor of the target covers a restored value that it never saw | fixed, with a documented limit |
| [BK-14](BK-14.md) | A sequence that restarted between two restored backups can be lost | fixed |
| [BK-15](BK-15.md) | One hand-built restore page exhausts the heap | fixed |
| [BK-16](BK-16.md) | A replica that is down during a restore never gets a restored delete | fixed |
| [BK-17](BK-17.md) | A standby drops the last writes of a degraded primary | fixed |
| [BK-18](BK-18.md) | A restore skips the rest of a page after keys with much metadata | fixed |
| [BK-20](BK-20.md) | A later backup keeps a deleted value with a TTL after an outage of the source | fixed |
| [BK-22](BK-22.md) | A restore empties keys if the stamp clock is behind the floors | fixed |
| [BK-23](BK-23.md) | A failback keeps a sequence that a deleted TTL write had replaced | fixed |
| [BK-24](BK-24.md) | A restore of a key over 2 MiB revives replaced values | fixed |
| [BK-25](BK-25.md) | A floor does not pass through a third cluster | fixed |
| [BK-26](BK-26.md) | A restore revives the lower sequence of a writer that moved between clusters | fixed, with a documented limit |
| [BK-27](BK-27.md) | The upgrade from 0.1.0 forgets deletes that 0.1.0 had not collected | fixed, with a documented limit |
| [BK-28](BK-28.md) | A restore fails on an expired version whose marker a higher sequence outlasts | fixed |
| [BK-29](BK-29.md) | A restore drops a sequence that restarted in another cluster | the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed |
| [BK-30](BK-30.md) | `repair verify` fails after the upgrade from 0.1.0 | fixed |
| [BK-31](BK-31.md) | The upgrade from 0.1.0 leaves a delete entry on some replicas only | fixed |
| [BK-32](BK-32.md) | The upgrade from 0.1.0 keeps an expiring key that had a recent delete | documented limit |
| [BK-33](BK-33.md) | Prolonged derived dots of a reused sequence drop a later restart | fixed |
| [BK-34](BK-34.md) | A writer that restarted in a standby is refused after the failback | the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed |
| [BK-35](BK-35.md) | A backup keeps deletes that a crash undoes | fixed |
| [BK-36](BK-36.md) | After a rollback of all disks, increments and links skip new writes | fixed |
| [BK-37](BK-37.md) | A restore during the upgrade from 0.3.0 deletes values | fixed |
| [BK-38](BK-38.md) | `replication wait` succeeds for a standby that has lost its data | fixed |
| [BK-39](BK-39.md) | Backups and `replication wait` omit `HINTED` writes | fixed |
| [BK-40](BK-40.md) | A standby keeps values that a hint has replaced | fixed |
| [BK-41](BK-41.md) | Clients read replaced values during a chain's restore | fixed |
| [BK-42](BK-42.md) | A standby keeps a retry's expiry time | fixed |
| [BK-43](BK-43.md) | A link almost stops on a busy standby | fixed |
| [BK-44](BK-44.md) | One node with blocked reads stalls a backup or a link | fixed |
| [BK-45](BK-45.md) | `replication wait` never succeeds beside one dead and one slow node | fixed |
| [BK-46](BK-46.md) | A link stops after a password rotation, or after its standby has moved | fixed |
| [BK-47](BK-47.md) | Idle feed consumers stop replication and increments | fixed |
| [BK-48](BK-48.md) | `weir backup` fails where the temporary directory is `noexec` | fixed |
| [BK-49](BK-49.md) | After a clock lag, a backup never passes a large key | fixed |
| [BK-50](BK-50.md) | `replication wait` succeeds after its host's clock steps back | fixed |
| [BK-51](BK-51.md) | A restore of one key hides values that are not in its backup | fixed by [the plain merge](../restore-as-merge.md) |
| [BK-52](BK-52.md) | A link makes downtime count for the target's own values | the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed |
| [BK-53](BK-53.md) | After a failover, a delete with a fresh context removes nothing | fixed |
| [BK-54](BK-54.md) | In a standby with slow clocks, an old backup revives replaced values | fixed |
| [BK-55](BK-55.md) | A link sends the source's operator password to the standby | fixed |
| [BK-56](BK-56.md) | The earlier release refuses the backup that precedes an upgrade | fixed |
| [BK-57](BK-57.md) | A copy's stamp does not always say what a marker has replaced | the revivals are fixed by [the plain merge](../restore-as-merge.md); the lost restarts are now part of its contract, not fixed |
| [BK-58](BK-58.md) | Three more comparisons of different clocks hide a writer's restart | not fixed; [the plain merge](../restore-as-merge.md) replaced its rules, and its cases are now [BK-86](BK-86.md) |
| [BK-59](BK-59.md) | No backup is possible beside one full and one dead replica | fixed |
| [BK-60](BK-60.md) | With one node down under load, a backup times out on hints | fixed |
| [BK-61](BK-61.md) | One node with broken peer links fails a backup | fixed |
| [BK-62](BK-62.md) | After a restore, a range read with a small limit returns many empty pages | fixed |
| [BK-63](BK-63.md) | A standby drops a continued restart when its predecessor is collected | the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed |
| [BK-64](BK-64.md) | After a rollback, two opposite links add metadata without end | fixed |
| [BK-65](BK-65.md) | One node's refusal ends a backup or a restore | fixed |
| [BK-66](BK-66.md) | A backup omits `HINTED` writes after one disk replacement | fixed |
| [BK-67](BK-67.md) | An increment does not yield to clients | fixed |
| [BK-68](BK-68.md) | After a disk replacement, one stopped node fails increments | fixed |
| [BK-69](BK-69.md) | A link misses a rollback to snapshots from while its probe failed | fixed |
| [BK-70](BK-70.md) | With `ttl.count_downtime=false`, an import outlives its expiry time by an outage | the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed |
| [BK-71](BK-71.md) | After a retry in the standby, linked clusters show different timestamps | fixed |
| [BK-72](BK-72.md) | A backup without cursors advises `--since` | fixed |
| [BK-73](BK-73.md) | A full backup fails with the message of an expired increment | fixed |
| [BK-74](BK-74.md) | A backup that was resumed after a reboot keeps replaced and deleted values | fixed |
| [BK-75](BK-75.md) | A rollback by the length of an earlier clock step loses a restart | the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed |
| [BK-76](BK-76.md) | After one node's fast clock, a restore removes a restart that followed a rollback | the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed |
| [BK-77](BK-77.md) | A backup that is resumed after a rollback of all disks keeps replaced and deleted values | fixed by [the plain merge](../restore-as-merge.md) |
| [BK-78](BK-78.md) | After a loss, a sequence with a short TTL erases a restored marker, and the replaced value returns | fixed by [the plain merge](../restore-as-merge.md) |
| [BK-79](BK-79.md) | After a retry across a rollback, linked clusters keep different expiry times | fixed |
| [BK-80](BK-80.md) | A sibling from before an outage dated a marker of a resumed backup | fixed by [the plain merge](../restore-as-merge.md) |
| [BK-81](BK-81.md) | A refused increment did not name the cause | fixed |
| [BK-82](BK-82.md) | A backup of format 2 that outlasted the upgrade exited with 0 | fixed |
| [BK-83](BK-83.md) | A backup that continues during a forward step of the clocks revives replaced values | fixed by [the plain merge](../restore-as-merge.md) |
| [BK-84](BK-84.md) | A standby keeps a deleted value after a long rollback of all disks | fixed by [the plain merge](../restore-as-merge.md), unless the stamp clock returns with the disks |
| [BK-85](BK-85.md) | A standby lacks an equal restart after a long rollback of its primary | fixed |
| [BK-86](BK-86.md) | Two clusters whose stamp clocks differ disagree on the periods of a writer that moves between them | open |
| [BK-87](BK-87.md) | After a jump of the stamp clock, a deleted value returns | fixed |
| [BK-88](BK-88.md) | A retry in the primary brings back a value that the standby has replaced | fixed |
| [BK-89](BK-89.md) | A restore into an upgraded cluster shows expired values | fixed |
| [BK-90](BK-90.md) | A retry does not get its TTL if release 0.4.1 has restored the first attempt | fixed |
| [FE-1](FE-1.md) | A scan skips the rest of a partition beside an oversized key | fixed |
| [FE-2](FE-2.md) | A `START` consumer loses acknowledged values in a crash | fixed |
| [FE-3](FE-3.md) | A `START` consumer never gets a restarted sequence | fixed |
| [FE-4](FE-4.md) | The delete of a sibling is not delivered after all replicas were refilled | fixed |
| [FE-5](FE-5.md) | `weir changes` saves a cursor past output that is not durable | fixed |
| [FE-6](FE-6.md) | One replica with slow disk reads stops the feed | fixed |
| [FE-7](FE-7.md) | A `START` consumer cannot pass an oversized key | fixed |
| [FE-8](FE-8.md) | `caught_up` never comes during a rolling restart | fixed |
| [FE-9](FE-9.md) | A cursor that has read everything expires | fixed |
| [FE-10](FE-10.md) | A temporary overload closes an `EventSource` permanently | fixed |
| [FE-11](FE-11.md) | The idle timeout cuts an event on a slow link | fixed |
| [FE-12](FE-12.md) | A default nginx delays events | fixed |
| [FE-13](FE-13.md) | A value that is not UTF-8 stops `geofence.py` at every start | fixed |
| [FE-14](FE-14.md) | A consumer keeps values that have expired or were lost | fixed |
| [FE-15](FE-15.md) | A cursor of 450 nodes does not fit `Last-Event-ID` | fixed |
| [FE-16](FE-16.md) | One run of `weir bench` ended with 9,477 `FEED_GAP` | not reproduced |
| [FE-17](FE-17.md) | The feed falls behind on overloaded nodes | fixed for links and increments, and open for consumers |
| [FE-18](FE-18.md) | One frequently written key above 2 MiB stops the feed | fixed |
| [FE-19](FE-19.md) | One refused write stops the feed and increments while two replicas are full | fixed |
| [FE-20](FE-20.md) | A frequently written key above 1 MiB limits the feed to one log entry a page | fixed |
| [FE-21](FE-21.md) | A feed page of wide keys stops increments and links | fixed |
| [FE-22](FE-22.md) | `weir changes` saves a cursor past lines that wait in a socket | fixed |
| [FE-23](FE-23.md) | A restart of the geofence example raises false alerts | fixed |
| [FE-24](FE-24.md) | During an upgrade, the Java client delivers expiring values without their expiry times | fixed |
| [FE-25](FE-25.md) | `weir changes` appends to a partial line | fixed |
| [FE-26](FE-26.md) | The feed's expiry time differs from the time at which reads hide the value | fixed for new entries; a known issue for those that precede the clock fault |
| [FE-27](FE-27.md) | `weir changes` saves a cursor past lines that wait in a pseudo-terminal | fixed |
| [FE-28](FE-28.md) | A cursor expires after an undetected rollback of one replica and the later loss of another | partly fixed |
| [FE-29](FE-29.md) | A consumer kept a lost write if the node with its only copy had ceased to be a replica | fixed |
| [FE-30](FE-30.md) | A restarted `weir changes` appends an entry to a partial line in its pipe | fixed |
| [FE-31](FE-31.md) | A resumed `weir scan` appends its first entry to a partial line of its output file | fixed, with a documented limit |
| [FE-32](FE-32.md) | The geofence example raises a false `left` when the newest sibling expires | fixed |
| [FE-33](FE-33.md) | A cursor expires when a former replica becomes absent, although no write is lost | open |
| [FE-34](FE-34.md) | A late report can move a vehicle back after a hinted one | open |
| [ME-1](ME-1.md) | Remounted volumes delete acknowledged writes as orphans | fixed, with a documented limit |
| [ME-2](ME-2.md) | HEALTHY while an aborted transfer's target holds the last copy | fixed |
| [ME-3](ME-3.md) | The data loss check counts a node with a dead disk | fixed |
| [ME-4](ME-4.md) | Cloned directories form a second replica set | fixed, with a documented limit |
| [ME-5](ME-5.md) | A paused original counts beside a clone at its address | fixed |
| [ME-6](ME-6.md) | A leader crash during a rebalance makes keys unreadable | fixed |
| [ME-7](ME-7.md) | One restart of an empty node hides DATA_LOSS | fixed |
| [ME-8](ME-8.md) | The runbook's ways back to a metadata quorum do not work | fixed |
| [ME-9](ME-9.md) | Two nodes that change address together never rejoin | fixed |
| [ME-10](ME-10.md) | Repeating node replace bans the healthy node | fixed |
| [ME-11](ME-11.md) | node replace of a node with a stalled disk never finishes | fixed |
| [ME-12](ME-12.md) | Intact nodes exit if two seeds belong to another cluster | fixed |
| [ME-13](ME-13.md) | Catch-up's wait can end before writes in flight do | fixed |
| [ME-14](ME-14.md) | A displaced original refuses every write while /readyz passes | fixed |
| [ME-15](ME-15.md) | DATA_LOSS, READS_FAILING and HANDOFF_FAILING can be false | fixed |
| [ME-16](ME-16.md) | A leaving node counts as a third host | fixed |
| [ME-17](ME-17.md) | A read fails if its replies lack the lag of their stamps | fixed |
| [ME-18](ME-18.md) | A replaced node takes its name back from its successor | fixed |
| [ME-19](ME-19.md) | With one node down, a slow transfer target fails quorum reads | fixed |
| [ME-20](ME-20.md) | A read without a quorum waits 1.5 s for a lease | fixed |
| [ME-21](ME-21.md) | An added node revives deleted values on an old directory | superseded |
| [ME-25](ME-25.md) | A repeated `node replace --with` never finished once the old node had died | fixed |
| [ME-26](ME-26.md) | An old directory never catches up if its keys have large metadata | fixed |
| [ME-27](ME-27.md) | A copy displaces the last copy of a write while a member that is no peer is silent | fixed |
| [ME-28](ME-28.md) | A moved partition forgets its data loss | fixed |
| [ME-29](ME-29.md) | Two rollbacks that a peer reveals late raise no DATA_LOSS | fixed, with a documented limit |
| [ME-30](ME-30.md) | A zone outage concentrates the metadata voters for ever | fixed |
| [ME-31](ME-31.md) | Two full replicas that missed many writes serve no quorum read after a reboot | fixed |
| [ME-32](ME-32.md) | A removed voter at an unrecorded address cannot be appointed | fixed |
| [ME-33](ME-33.md) | A replica that stays one step behind a peer repeats its backfill for ever | fixed |
| [ME-34](ME-34.md) | A candidate with a failed disk blocks all voter changes | fixed |
| [ME-35](ME-35.md) | A large read's second round accepts the reply of an unrecorded process | fixed |
| [ME-36](ME-36.md) | A wrong clock at an earlier reboot makes a later rollback raise a false DATA_LOSS | fixed |
| [ME-37](ME-37.md) | Two nodes that move to one new machine count as two hosts | fixed |
| [ME-38](ME-38.md) | A forced removal discards the last copy, on a withdrawn node | fixed |
| [ME-39](ME-39.md) | A disk that cannot be read counts as healthy | fixed |
| [ME-40](ME-40.md) | `can-stop` skips its lag check for an impaired host | fixed |
| [ME-41](ME-41.md) | Two healthy holders refuse every write without a metadata quorum | fixed, with a documented limit |
| [ME-42](ME-42.md) | A voter with a stalled disk is not replaced | fixed |
| [ME-43](ME-43.md) | A reboot after a complete exclusion blocks reads | fixed |
| [ME-44](ME-44.md) | A node in a crash loop is never overdue | fixed |
| [ME-45](ME-45.md) | One broken link evicts a healthy node | fixed |
| [ME-46](ME-46.md) | One slow disk stops collection on every node | fixed |
| [ME-47](ME-47.md) | Shifted mount points put two nodes on one disk | fixed |
| [ME-48](ME-48.md) | A restoration fills its target beyond 80% | fixed |
| [ME-49](ME-49.md) | `host restart` accepts a config that cannot start | fixed |
| [ME-50](ME-50.md) | The node of an unmounted disk refills the parent file system | fixed |
| [ME-51](ME-51.md) | A Kubernetes pod cannot rejoin after a scale-down | fixed |
| [ME-52](ME-52.md) | A Kubernetes update stops a second pod | fixed |
| [ME-53](ME-53.md) | No read shows the writes of two processes that were replaced by force | fixed |
| [ME-54](ME-54.md) | One full disk stops collection on every node | fixed |
| [ME-55](ME-55.md) | A short return clears the last-copy mark, and a forced removal then loses writes | fixed |
| [ME-56](ME-56.md) | A transient read error on one node suspends the restoration of a dead node | fixed |
| [ME-57](ME-57.md) | A node with a slower disk that keeps up is not readmitted after an outage | fixed |
| [ME-58](ME-58.md) | One hash tag with many small values prevents a restoration that fits | fixed |
| [ME-59](ME-59.md) | One corrupt byte in a partition that a dead node does not replicate stops the watermark | partly fixed |
| [ME-60](ME-60.md) | Two deaths 35 s apart stop the watermark, also after the documented remedy | the remedy is fixed; no fix is possible for the window while [ME-41](ME-41.md) is fixed |
| [ME-61](ME-61.md) | `weir-host.service` makes a further disk read-only | fixed |
| [ME-62](ME-62.md) | A node that reaches only one follower is never restored | fixed |
| [ME-63](ME-63.md) | A dead host with several nodes needs `--accept-data-loss` | fixed |
| [ME-64](ME-64.md) | A host that starts without any of its disks refills the parent file system | fixed, with a documented limit |
| [ME-65](ME-65.md) | `host restart` times out beside a failed disk without naming it | fixed |
| [ME-66](ME-66.md) | A forced removal discards both copies of a two-host cluster's writes | fixed |
| [ME-67](ME-67.md) | One broken link between two hosts evicts a healthy node | fixed |
| [ME-68](ME-68.md) | A node that reaches only the metadata leader is never restored | fixed |
| [ME-69](ME-69.md) | A write ignores the copy of a node that has become a holder again | fixed |
| [ME-70](ME-70.md) | After a partial reboot of one of two hosts, the other refuses every write | fixed |
| [ME-71](ME-71.md) | A clone turns an earlier reboot into a false `DATA_LOSS` | redefined |
| [ME-72](ME-72.md) | The reboot of an absent node prevents its own removal | fixed |
| [ME-73](ME-73.md) | The attempt at ME-71 hid a real loss of two copies | fixed, by undoing its cause; no release had it |
| [ME-74](ME-74.md) | A running original hides the loss of its clone's disk | fixed; [ME-76](ME-76.md) and [ME-77](ME-77.md) were remaining cases |
| [ME-75](ME-75.md) | A reboot hides a rollback that the lost disk reveals late | fixed; [ME-84](ME-84.md) was a remaining case, and [ME-86](ME-86.md) a false report that the fix caused |
| [ME-76](ME-76.md) | A process records only its first rollback | fixed; the fix caused [ME-83](ME-83.md) |
| [ME-77](ME-77.md) | No `DATA_LOSS` if the empty partner syncs from an original that has not heard of its clone | fixed; [ME-78](ME-78.md) was a remaining case |
| [ME-78](ME-78.md) | No `DATA_LOSS` if no peer that recorded a clone answers during the recovery | fixed |
| [ME-79](ME-79.md) | A restarted node fails a write whose only other healthy holder is a transfer target | fixed |
| [ME-80](ME-80.md) | A write does not count the copy of a member that joined after its start | fixed |
| [ME-81](ME-81.md) | An idle node with a stale view takes healthy peers for unreachable | fixed |
| [ME-82](ME-82.md) | A peer's new disk hides a clone, and quorum reads miss `OK` writes | fixed |
| [ME-83](ME-83.md) | A peer that returns to its own disk causes a false `DATA_LOSS` | fixed; no release had it |
| [ME-84](ME-84.md) | A wrong clock hides a rollback or a clone that is revealed late | fixed |
| [ME-85](ME-85.md) | No `DATA_LOSS` if the peer that recorded a clone stops after its sync | fixed |
| [ME-86](ME-86.md) | An isolated start of a copy turns a later reboot into a false `DATA_LOSS` | redefined |
| [ME-87](ME-87.md) | A late report of a stopped clone turns a forced removal into a false `DATA_LOSS` | redefined |
| [ME-88](ME-88.md) | A peer that returns stops quorum reads while one other replica is down | open |
| [ME-89](ME-89.md) | A peer's old disk resets a healthy replica, and can raise a false `DATA_LOSS` | the false `DATA_LOSS` is redefined; the needless catch-up is open |
| [ME-90](ME-90.md) | A readmission discards an erased replica's completed sync, and its catch-up stalls | fixed |
| [ME-91](ME-91.md) | A disk that is erased during a ring change raises `POSSIBLE_DATA_LOSS` | fixed |
| [CL-1](CL-1.md) | The Java client reported `SUPERSEDED` for a write whose context deleted a value | fixed |
| [CL-2](CL-2.md) | The Java client moves to another cluster through one reused address | fixed |
| [CL-3](CL-3.md) | A replaced process counts as the second copy of a direct write | fixed |
| [CL-4](CL-4.md) | The commands of a failed transaction take effect | fixed |
| [CL-5](CL-5.md) | Pipelined HTTP requests without a password kill a node | fixed |
| [CL-6](CL-6.md) | Idle RESP connections without a password lock out new writers | fixed |
| [CL-7](CL-7.md) | The Java client's own hedge reported an applied write as `SUPERSEDED` | fixed |
| [CL-8](CL-8.md) | A DNS failure stopped the Java client and blocked a node's dials | fixed |
| [CL-9](CL-9.md) | One exception in `overdueListener` ends all timeouts | fixed |
| [CL-10](CL-10.md) | An isolated or removed node failed writes without a writer | fixed, with a documented limit |
| [CL-11](CL-11.md) | The Python example's hidden retries revived a deleted value | fixed |
| [CL-12](CL-12.md) | multiGet failed keys that get read | fixed |
| [CL-13](CL-13.md) | Failover sent a large put four times over a slow link | fixed |
| [CL-14](CL-14.md) | HTTP refuses a context that it has just returned | fixed |
| [CL-15](CL-15.md) | A new CA hides the expiry of the one in use | fixed |
| [CL-16](CL-16.md) | Small protocol errors | fixed |
| [CL-17](CL-17.md) | Four small items of clients and guards | partly fixed |
| [CL-18](CL-18.md) | The YCSB binding lost an insert that followed an update | fixed |
| [CL-19](CL-19.md) | The CLI used another key if an argument was not UTF-8 | fixed |
| [CL-20](CL-20.md) | The documented redis-py call of KV.MGET failed with one node down | fixed |
| [CL-21](CL-21.md) | A Java client with TLS never recovered after nodes exchanged their addresses | fixed |
| [CL-22](CL-22.md) | A password rotation during a fault failed writes | fixed |
| [CL-23](CL-23.md) | A node dropped replies after a half-close | fixed |
| [CL-24](CL-24.md) | The Java gateway example built its keys with the locale's digits | fixed |
| [CL-25](CL-25.md) | A very large `multiGet` got the same client's writes refused | fixed |
| [CL-26](CL-26.md) | A late Java write that was sent twice got an unknown outcome | fixed |
| [CL-27](CL-27.md) | A cold Java client timed out in `build` | fixed |
| [CL-28](CL-28.md) | Refunds let hedges and retries exceed their budget | fixed |
| [CL-29](CL-29.md) | A large read times out on a slow link | partly fixed |
| [CL-30](CL-30.md) | The Python examples failed with redis-py 4.3 when their seed died | fixed |
| [CL-31](CL-31.md) | HTTP refuses single writes after a failed pipeline | fixed |
| [CL-32](CL-32.md) | A pipeline refuses healthy keys behind reads without a quorum | partly fixed |
| [CL-33](CL-33.md) | Nodes that are no peers of a failed node listed it as primary | fixed |
| [CL-34](CL-34.md) | The Java client read arrays after their future had completed | fixed |
| [CL-35](CL-35.md) | A large `multiGet` failed keys beside an isolated node | fixed |
| [CL-36](CL-36.md) | A comment in a config file became a password | fixed |
| [CL-37](CL-37.md) | A removed node that still runs lists a dead node as primary | fixed |
| [CL-38](CL-38.md) | Invisible characters in a secret file became guessable secrets | fixed |
| [CL-39](CL-39.md) | Open connections stay refused after their password is put back | fixed |
| [CL-40](CL-40.md) | A secret that starts with `#` cannot be rotated without failed requests | fixed |
| [CL-41](CL-41.md) | Java requests fail beside an isolated node if the other replicas pause or are busy | fixed |
| [CL-42](CL-42.md) | A `PING` ends a cool-down before the node's requests have failed over | fixed |
| [CL-43](CL-43.md) | `CLUSTER INFO` reports `ok` without a quorum | fixed |
| [CL-44](CL-44.md) | A removed node passes a load balancer's Redis check | fixed |
| [CL-45](CL-45.md) | A TLS reconnect storm never ends | fixed |
| [CL-46](CL-46.md) | One paused node makes the proxy run out of heap | fixed |
| [CL-47](CL-47.md) | Reads of large siblings make the proxy run out of heap | fixed |
| [CL-48](CL-48.md) | Stalled HTTP readers exhaust a node's memory | fixed |
| [CL-49](CL-49.md) | Queued scans with a long pattern exhaust a node's heap | fixed |
| [CL-50](CL-50.md) | A plaintext client's password is in the log of a TLS node or proxy | fixed |
| [CL-51](CL-51.md) | An empty password setting serves clients without a password | fixed |
| [CL-52](CL-52.md) | One paused node fails writes of 1 MiB that have a writer | fixed |
| [CL-53](CL-53.md) | Large reads through the proxy fail another client's small writes | fixed for writes; a known issue for the reads |
| [CL-54](CL-54.md) | A STALE read fails behind another caller's write of that key | fixed |
| [CL-55](CL-55.md) | Large writes make another connection's ordered pipeline fail | fixed |
| [CL-56](CL-56.md) | Expensive reads delay other clients' writes | fixed |
| [CL-57](CL-57.md) | A half-close over TLS 1.2 drops the outstanding replies | fixed |
| [CL-58](CL-58.md) | The example map serves positions under any host name | fixed |
| [CL-59](CL-59.md) | Keys and values control the operator's terminal | fixed |
| [CL-60](CL-60.md) | A request that waited in a paused node's socket revives a replaced value | fixed |
| [CL-61](CL-61.md) | After the round trip rises, a Java client refuses half of its writes | fixed |
| [CL-62](CL-62.md) | The documented password rotation fails requests through the proxy | fixed |
| [CL-63](CL-63.md) | Idle readers lock out a node's writers | fixed, with a known issue |
| [CL-64](CL-64.md) | A late report gets an unknown outcome from the Java client, with no fault | fixed |
| [CL-65](CL-65.md) | A client that starts beside a node with a slow link keeps sending it writes | fixed |
| [CL-66](CL-66.md) | Waiting replies without read results are in no budget | fixed |
| [CL-67](CL-67.md) | Every local user can read an export | fixed |
| [CL-68](CL-68.md) | Writes go to a node that the client's reads already avoid | fixed |
| [CL-69](CL-69.md) | A Java client can fail to start although only its own event loop was blocked | fixed |
| [CL-70](CL-70.md) | A resumed export mixes two clusters | fixed |
| [CL-71](CL-71.md) | A proxy that is paused under load sends expired writes when it resumes | fixed |
| [CL-72](CL-72.md) | `weir export` advises an option that it lacks | fixed |
| [CL-73](CL-73.md) | A Java client that resumes from a long pause fails its new requests for 100 ms | fixed for a pause that the client's clocks show |
| [CL-74](CL-74.md) | A Java client's reads beyond the disks' capacity time out instead of being refused | fixed |
| [CL-75](CL-75.md) | A paused proxy runs the writes that waited behind other commands | fixed, with a known issue |
| [CL-76](CL-76.md) | A coordinator that resumes sends a write after its deadline | fixed |
| [CL-77](CL-77.md) | A proxy reports `ok` while every node refuses its connections for writes | fixed |
| [CL-78](CL-78.md) | `weir changes` advises a cursor that `--cursor-file` overrides | fixed |
| [CL-79](CL-79.md) | A suspended `weir changes`, `weir scan` or `weir export` exits without a retry | fixed |
| [CL-80](CL-80.md) | A node that shuts down sends no routing notice | fixed |
| [CL-81](CL-81.md) | After one short pause, a distant Java client refuses reads for as long as its load lasts | fixed, by undoing its cause; no release had it |
| [CL-82](CL-82.md) | Long HTTP heads exhaust the heap of a small node | fixed |
| [CL-83](CL-83.md) | Unfinished HTTP trailers exhaust the heap of a small node | fixed |
| [CL-84](CL-84.md) | After a pause of 3 s, a busy proxy fails new writes for 100 ms | fixed |
| [CL-85](CL-85.md) | The end of a page reveals the names of unreadable keys | open; fixed for range reads outside the patterns' prefixes |
| [TI-1](TI-1.md) | A node that is cooled as far behind falls further behind | fixed |
| [TI-2](TI-2.md) | Catch-up is held at 512 KiB/s on ordinary slow disks | fixed |
| [TI-3](TI-3.md) | A formerly slow node can miss the 60 s of convergence | partly fixed |
| [TI-4](TI-4.md) | Status calls a slow disk healthy | fixed |
| [TI-5](TI-5.md) | Replies can take over 2 s | partly fixed |
| [TI-6](TI-6.md) | The Java client multiplied the load of nodes that were short of CPU time | fixed |
| [TI-7](TI-7.md) | The fault p99 exceeds 50 ms in several set-ups | partly fixed |
| [TI-8](TI-8.md) | A long outage or an empty disk takes over 60 s to converge | open (tried) |
| [TI-9](TI-9.md) | Some states refuse requests although two healthy nodes run | open (tried) |
| [TI-10](TI-10.md) | Stuck or growing tasks show a false rate and time left | fixed |
| [TI-11](TI-11.md) | Nodes that lack nothing are briefly cooled as far behind | fixed |
| [TI-12](TI-12.md) | One unjoined scrape target silences the alerts for lost quorums | fixed |
| [TI-13](TI-13.md) | Every write waits 200 ms for a stalled replica that is not cooled down | fixed |
| [TI-14](TI-14.md) | Keys with many writers delay catch-up | fixed |
| [TI-15](TI-15.md) | Repair exceeds its 8 MiB per source with large keys | fixed |
| [TI-16](TI-16.md) | A slow disk's backlog misses the convergence limit | partly fixed |
| [TI-17](TI-17.md) | A Java client that is short of CPU time fails requests late | partly fixed |
| [TI-18](TI-18.md) | Overloaded `KV.LOCALSEQ` requests all time out, so a convergence check misses its limit | fixed |
| [TI-19](TI-19.md) | Plain RESP clients miss promise 4 in the promise check, which 0.4.0 passes | fixed |
| [TI-20](TI-20.md) | Proxied stock clients miss promises 4 and 5 on 120 machines | open |
| [TI-21](TI-21.md) | Reads time out beside a starved node while a zone is down | open |
| [TI-22](TI-22.md) | Tripling a cluster on saturated cores fails a few writes | open |
| [TI-23](TI-23.md) | A lasting overload moves work to hints and repair | open |
| [CK-1](CK-1.md) | Nineteen simulation seeds failed on 0.2.0, and most were never traced | partly fixed |
| [CK-2](CK-2.md) | Fifteen tests, oracle rules and verdicts were loosened or had exemptions | partly fixed |
| [CK-3](CK-3.md) | The checks did not reach the key limits, `KV.MGET`, HTTP or a rolling upgrade | partly fixed |
| [CK-4](CK-4.md) | The long fault tests never passed whole, and default tests depend on timing or ports | partly fixed |
| [CK-5](CK-5.md) | The documents gained 31 limits after failures, and contradicted themselves in 16 places | partly fixed |
| [CK-6](CK-6.md) | CI failed on a fresh clone | fixed |
| [CK-7](CK-7.md) | A data-loss reproducer never reached its check, and left CI | fixed |
| [CK-8](CK-8.md) | A full-disk test fails now and then with a false `ENOSPC` | fixed |
| [CK-9](CK-9.md) | A two-disk loss reproducer depends on a race | fixed |
| [CK-10](CK-10.md) | CI repeats a reproducer whose cluster did not recover | fixed |
| [CK-11](CK-11.md) | Two limits were lowered to fit new code | fixed |
| [CK-12](CK-12.md) | Writes fail "always in the first removal" on a busy host | traced; the removal is not the cause, and the product is unchanged |
| [CK-13](CK-13.md) | A reproducer repeats a write that is not safe to repeat | fixed |
| [CK-14](CK-14.md) | The test of the client's batching failed on a slow host | fixed |
