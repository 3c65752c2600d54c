# A full disk

## Problem

On 2 GiB volumes with default settings, deleting a third of the keys made garbage collection take the last free bytes, after
which the nodes could not restart. Deleting a sixth freed 1 MiB. The cleaner copied without asking for space, only a
checkpoint could free what it had emptied, and it ignored segments that were over 80% live.

## Invariant

After all admitted work is written, there is room for a checkpoint and for a copy of the fullest segment's live values. Every
use of space has a floor that leaves room for the more important ones (weir-storage/README.md has the table). The unit of the floors is
the fullest segment's live bytes, and segments shrink with the file system, so the invariant holds on small volumes too.

## Options

| Question | Option | Verdict |
|---|---|---|
| Space that another process takes | Rely on the spare log segments | Rejected. A small store has none, and the log consumes them. |
| | A reserve file of the whole `storage.reserved_disk_mib` | Rejected. Java 17 has no `fallocate`, so each node would write 1 GiB. |
| | A reserve file of the working room, released in steps | Chosen. It costs 36 to 400 MiB. |
| Index compaction | RocksDB's space limit | Rejected without a trial. It rejects a compaction that does not fit, and selects no smaller one. |
| | Switch its compactions off, and merge the newest runs that fit | Chosen. |
| A start without free space | Preallocate what RocksDB writes when it opens | Not possible. The index opens read-only instead, and the next checkpoint reopens it. |
| Copies of expiring values in the replay | Fail the start | The old behaviour. The index now refers to those values in the log. |

## What the tests found

`FullDiskModelTest` fills a 24 MiB disk at random. Three real nodes on tmpfs volumes of 64 MiB to 1 GiB found the rest.

1. The first design gave the cleaner and the compaction one floor. With a foreign file, 1 of 20 seeds ended with no free
   byte. The inferred cause: each checkpoint repeats the summaries and the moved keys' rows, which cost more than nearly full
   segments freed, and no room was left to merge them. Compaction got its own floor, and a segment's garbage must now pay for the
   index rows of its copy when the whole index cannot be compacted.
2. A burst of deletes outran the checkpoints, and 1.1% and 3.5% got `UNAVAILABLE` in two runs. A client's delete now waits up to 1.2 s, and a
   compaction on a full disk runs at 256 MiB/s. After both changes none of 56,000 and 142,621 deletes was refused.
3. A process that took every free byte each 20 ms drained the reserve file within seconds, because health probes always want
   room. Releases now back off while the file system stays exhausted. Two attempts at that rule leaked: compactions released without
   it, and 28 KiB freed by a deleted file counted as the end of the shortage.
4. The same process made a replay fail, by taking the space that the start had just measured. The replay now continues.
5. After such a loss, the deletes' floor could exceed all remaining space, which refused the only operation that could free any.
   While the cleaner has nothing to do, deletes now get its room in small steps.
6. One seed failed in 6 of 40 runs: the cleaner ran 2 MiB ahead of the disk, the foreign file took that space, and the reserve file
   was too small for the copies that every checkpoint waits for. Unwritten copies are now bounded by a quarter of a segment. This may also have been the cause of the first failure.

## Limits

- A process that keeps taking every freed byte wins in the end, because RocksDB cannot write into preallocated files. Reads and starts continue.
- A delete leaves its index row. A 64 MiB volume with 285,000 keys of 16-byte values stayed full after half were deleted.
- An expired value in a segment with later expiry times counts as live until its key is collected.

## The release backoff, and what replaced it

Seed 1 of `FullDiskModelTest` once refused deletes for the test's whole 60 s, and then passed 36 repetitions. The backoff of item 3 had three faults.
It inferred a competing process from an exhausted file system, which the store's own writes can cause too. A call that released nothing still multiplied
it, so it reached 200 s after two calls. Only a client's delete shortened it. `DiskSpaceTest` now shows that without a race: after another process has
taken the last bytes twice, the old code refuses a delete from a hint or from repair.

Invariant: once no other process is writing, the node has its headroom within two measurements of the disk, whatever happened before.

| Option | Verdict |
|---|---|
| Fix the three faults and keep the backoff | Rejected. Reclamation that no delete prompts could still wait for 30 minutes after a wrong inference. |
| Release without limit whenever there is garbage to reclaim | Rejected. Probes always leave garbage, so a process that retries for ten seconds would get the whole reserve. |
| Keep a part of the reserve that only deletes open | Rejected. A node with garbage and no further deletes would never resume. |
| **A small trial release, and the rest if it is still free at the next measurement** | Chosen. It has no clock and no state. |

A trial is 1/512 of the file, so by calculation a process that takes every byte gets half of the reserve in 6 minutes; the backoff gave it about half in 210 s, and the rest over
90 minutes. Waiting client deletes still release at once, as before. The trial also replaces what the log has taken since the last one, or probes could use up every trial.

A test of that through the whole store failed in 9 of 10 runs: the probes' commits started a checkpoint, whose 40 KB the simulated volume cannot refuse. That is probably also how
seed 1 exhausted its release. `ReserveFileTest` now checks the rule alone.

Seeds 0 to 59 of the model test passed, in four JVMs on four cores that other builds also used.
