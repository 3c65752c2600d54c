# The path check after each commit

**Problem.** Since [ST-4](bugs/ST-4.md), each commit ends with a `stat` of its segment, so that no write to an unlinked file is acknowledged. That slows the next sync.
The inferred cause is the multigrain timestamps of Linux 6.13: once a file's times were read, its next write must update the inode.

**Measurement.** An 8 KiB direct overwrite, `fdatasync` and the check, from Java on Linux 7.3 and ext4, on a shared disk. Each run has 800 writes per variant, in alternating blocks of 50.

| Check | Medians of four runs, µs |
|---|---|
| None | 196, 212, 149, 135 |
| `stat` of the file | 324, 307, 309, 227 |
| `stat` of its directory (`CommitPathVerifier`) | 284, 247, 229, 166 |

**Decision.** Read the directory's inode and change time, and the file's only after they change. That saves 40 to 80 µs per commit, about half of the check's cost. The effect on a node's throughput is unmeasured.

**Rejected.** `access` per commit with the inode once a second would acknowledge up to 1 s of writes to a file that `rsync` has replaced.
