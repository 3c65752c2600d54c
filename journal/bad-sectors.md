# Bad sectors

## Problem

Only a failed checksum, a missing file or an early end of file started a repair. A real bad sector returns `EIO`. A test
with one unreadable segment showed that the scrub restarted that segment forever, reached no later one, and reported
nothing. The hash tree still vouched for the unreadable values, so repair never replaced them.

## Options

| Option | Verdict |
|---|---|
| Treat every read error as corruption | Rejected. A volume that is detached for a minute would drop every key that is read meanwhile, and one of those copies may be one of only two. |
| Count failures per block over time | Rejected. It needs a table with an eviction rule, and an outage of the whole device also repeats. |
| Repeat the read at once, with a control read of another block after each failure | Chosen. It keeps no state. Four failures, each followed by a successful control read, mark the block. |

A marked block reads as zeros. Its frames then fail their checksums, so client reads, the scrub, the cleaner and the
replay need no second failure path. The replay is the one exception: a zeroed last commit looks like a torn tail, so any
bad sector in the log tail is reported as a loss.

A device that fails half of all reads at random passes the test for 1 in 128 failed reads. That costs a repair of an
intact value. Without `O_DIRECT` the control read can come from the page cache, with the same cost. That guess of the cost was wrong: the intact value
can be the last copy. [ST-30](bugs/ST-30.md) tightened the rule, and [ST-33](bugs/ST-33.md) has the present one.

RocksDB names the file, offset and length of a failed read. Weir repeats that read by the same rule, and a bad sector
stops the node as a corrupt index does. Before, a write's lookup was retried every 100 ms forever and blocked every scan.
The index cannot be rebuilt locally, because value segments hold no version metadata.

## Found on the way

- The cleaner could loop on any damaged segment. A scan loses the frames that follow a corrupt one in the same commit, so
  the segment kept live bytes, was marked damaged, was swept without result, and was selected again. The sweep now moves the
  intact values, which it finds through the index.
- The scrub took the next higher segment id until none was left. A store that creates segments faster than 1 MiB/s never
  finished a pass, so old segments were read once. A pass now has a fixed end, and its position is stored.
- A failed directory sync was repeated without a new change to the directory. The retry now deletes the segment file and
  creates it again.
