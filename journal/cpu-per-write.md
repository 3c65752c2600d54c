# CPU per write, and why the peak varies

This entry continues [saturation.md](saturation.md). The targets are 20 µs of server CPU per overwrite, 35 µs per new key, the release's CPU at the
fleet's rate, and 12 times Cassandra's peak. **The two saturated targets and the peak are still missed.** [fault-cpu.md](fault-cpu.md) has later measurements at the fleet's rate.

## Method

A busy machine changes speed by 30% within a minute, which hides any small gain from alternating runs. So each node of one 3-node cluster ran a
different build. All three hold every key and get the same writes in the same seconds, and each thread's CPU time comes from `schedstat`. Equal builds
differed by up to 4%. A profiled node is up to 40% slower and is not compared. Unless stated otherwise, the load was 50,000 to 70,000 direct overwrites/s of
500,000 keys, on ext4 in a loop device in memory. Figures are µs per copy, from one run each.

## Profile

Saturated overwrites took 34 µs for three copies on a virtual disk: the event loops 22, checkpoints 3.0, the log threads 2.4, background reads 1.8, the
optimizing compiler 1.6 and index compaction 1.5. A copy allocates 4.3 KB, of which 1.2 KB are its arguments. The value is copied three times: from the
socket, to the heap and to the log's page.

The loop's profile is flat. Its samples fell on 6,356 addresses, and the first 270 had 42% of them. The kernel had 11 to 14%. No compiled method had more than 7%.

Wrong guess: that it is nearly all memory latency. With 4,000 keys in 4 partitions, so that every lookup hits the CPU's cache, a copy still took 5.3 to 5.5 µs
of the loop, against 7.2 to 8.0 with 500,000 keys in 64 partitions. The whole cluster then took 20.8 µs per write, with no measurable checkpoint work. So 20 µs
is this design's floor, and not reachable by prefetching. It would take a write path without the object graph of `KeyState`, which is a second copy of the merge rule.

## Changes

| Change | Before | After |
|---|---|---|
| One malloc arena. glibc gives huge pages only to its main arena, so 420 MB of the off-heap caches had none. RSS is unchanged. | Loop 10.9 | 10.5 |
| One clock reading for a connection's turn and for a disk completion, in place of about 12 for each write | Loop 9.75 | 9.43 |
| A write that replaces the whole state is encoded once for the log and the cache | Loop 9.43 | 9.30, within the noise. It removes a step of 1.7% from the profile. |
| These three and the cleaner's change together | Loop 10.6 | 9.4 |
| One clock reading for a batch of peer frames, with coordinated writes | Loop 11.6, 11.4 | 10.8 |
| The cleaner reads only live frames (`LiveFrames`) | Background reads 2.5 | 0.5 |
| A checkpoint takes a key's time bucket from its tag, without decoding the state | Checkpoint 1.26; 1.21; 1.45, 1.42 | 1.04; 1.08; 1.27 |
| Segments are prewritten below 50 MB/s, whatever the commit size. New keys at 10,000/s with 7 ms commits. | Log thread 6.2, 6.3; file thread 2.3, 2.2 | 5.6; 2.5 |

**The cleaner** read each 64 MiB segment whole, although overwrites leave about 1% of it live. At the peak that was as many bytes as the log wrote. It now has a
bitmap of the live frames and the offset of each block's first frame. Searching a granule for a valid header would save that table, but a value's bytes can
imitate a long frame. A segment from before a restart, or beyond the newest 128, is still read whole.

**Prewriting** had stopped when commits averaged 64 KiB. A slow disk makes commits larger, and a growing file makes them slower still, so a node at the fleet's
rate could stay in that state. The CPU gain is small, and no latency gain was measured. The reason to keep it is the count of device requests for one commit:

| ext4 | Growing file: writes; flushes | Prewritten file |
|---|---|---|
| With a journal | 3; 2 | 2; 1 |
| Without | 3; 1 | 2.6; 1 |

The kernel counts an empty flush as a write too. Without a journal, a sync also writes the inode whenever its modification time has changed. `O_DSYNC` made no difference.

## No gain

| Attempt | Loop, before and after |
|---|---|
| Prefetching the waiters of a commit, the chunk objects and the tails of the dirty lists | 8.7 and 8.4 |
| The same with batches of 32 in place of 16 | 8.7 and 8.8; 9.4 and 9.5 |
| RESP lines read 8 bytes at a time, integers formatted in an array, and the prefetch of waiters | 10.3 and 9.8; 10.0 and 10.0 |
| Compact object headers | 10.5 and 10.7; 9.2 and 9.1 |
| Allocation prefetch at twice the distance, for writing | 9.2 and 9.3 |
| Netty's pooled allocator | 9.4 and 9.0, in an overloaded run in which another variant had 8.9 |
| Netty without bounds and reference checks | 10.0, beside 9.2 and 9.4 on the other nodes |

The parallel collector and `InlineSmallCode=2500` each took 8.7 to 8.3. Both were rejected earlier for their pauses and their warm-up.

## The peak follows the disk

Six 2-core nodes ran on an otherwise idle 32-core guest with one virtual disk, with 2,048 writes in flight and 1 million vehicles. The disk alternates between
about 1,050 MB/s and 430 MB/s, for 5 to 25 s at a time. In a slow period it is 99% busy and every build takes 50,000 to 135,000 writes/s. The earlier ratio of 4.7 for
history matches such a period. A copy takes about 1.3 KB of disk writes, so 12 times Cassandra needs about 1,250 MB/s throughout.

Each cell lists three alternating runs of 11 s. The first table has no ahead-of-time cache, and warm-ups of 40 s (latest) and 28 s (history). Its second build has the first
three changes and the cleaner's.

| Workload | Build | Thousand writes/s | p99 ms | Server µs per write | Disk reads, MB/s |
|---|---|---|---|---|---|
| Latest | Before | 131, 94, 141 | 64, 47, 49 | 50.3, 45.1, 38.2 | 510, 330, 400 |
| Latest | After | 118, 210, 270 | 36, 47, 29 | 32.5, 37.9, 29.9 | 40, 190, 210 |
| History | Before | 210, 235, 201 | 43, 34, 40 | 39.2, 38.1, 36.5 | |
| History | After | 225, 175, 88 | 33, 41, 56 | 37.2, 38.7, 45.6 | |

In slow periods alone, overwrites rose from about 100,000/s to 115,000/s. The second table compares the release with all changes, and with that day's other work. Both had
their caches, and warm-ups of 45 s (fleet), 28 s and 22 s. The fleet's rate is 20,000 mixed writes/s and 2,000 reads/s. No run read its writes back.

| Workload | Build | Thousand writes/s | p99 ms | Server µs per write |
|---|---|---|---|---|
| Fleet's rate | Release | 20 | 10.9, 10.4, 10.9 | 86.9, 70.0, 78.8 |
| Fleet's rate | New | 20 | 5.1, 4.9, 6.2 | 75.8, 76.8, 89.7 |
| Latest | Release | 158, 110, 179 | 36, 59, 40 | 31.8, 40.9, 33.2 |
| Latest | New | 219, 114, 191 | 39, 53, 40 | 36.9, 35.2, 35.2 |
| History | Release | 115, 102, 199 | 40, 63, 32 | 38.2, 42.9, 36.0 |
| History | New | 113, 156, 93 | 59, 42, 69 | 52.7, 35.1, 40.7 |

At the fleet's rate the ranges overlap, at half the latency. In fast periods the new build takes about 250,000 writes/s and the release about 205,000.

## Open: index compaction

In these trials compaction took 0.6 to 1.5 cores of the new build in five of six runs, and at most 0.23 of the release. With new keys in a slow period the new build also wrote
about 5 KB per write against 3.7 to 4.2, and fell to 50,000 to 80,000 writes/s where the release had 75,000 to 130,000.

The probable cause, not confirmed, is that a checkpoint starts at 25.6 MiB of changed entries. Format 2's entries are larger, so checkpoints are more frequent and the first compaction
starts within the trial. The release would compact later. Exempting new keys from that limit, as repair's are, would make checkpoints about 2.5 times rarer, but it lengthens the replay
after a crash. It was not tried.
