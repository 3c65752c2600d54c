# What Weir assumes about libraries, protocols and Linux

A model that had not written the code read it against the sources below. "Holds" means read, not tested, unless a test is
named. Each fix has a line in [bugs-found.md](bugs-found.md).

## MicroRaft

Source: the 0.9 sources jar (`RaftStore`, `RaftNodeImpl`, `RaftState`, `MembershipChangeTask` and the handlers).

| Assumption | Result |
|---|---|
| `flush` and `persistAndFlushTerm` may return before the data is durable | The contract says otherwise. It is safe because every message passes `Transport.send`, which waits for the disk, and no group has a single voter. |
| `persistSnapshotChunk` may drop the entries up to the snapshot | Holds. A snapshot has one chunk, and an installation truncates the uncommitted suffix in the same task. |
| A restored log may end in an uncommitted membership change | Holds. MicroRaft prepares the last change and commits the earlier ones. |
| An even group commits with one reply less than a majority | Holds for 4 or more voters with no change pending. Recovery asks `n/2 + 1` others, which covers it. |
| A refusal from a later term makes a leader or candidate step down | Holds, except that a response from an unknown member is ignored. A leader that is removing itself therefore ignores its own fence. By reasoning, that leader and the real holders of its entry still meet every majority of the old group. |
| Handlers run only on the executor | Holds. `handle`, `replicate` and `changeMembership` queue a task. |

The review of `RecoveryFences` found one gap: a delayed request could replace a later fence id.

## RocksDB

Sources: the rocksdbjni 11.8.1 sources jar, and `db/external_sst_file_ingestion_job.cc` at commit `0082894`, which is an
older release. The C++ source of 11.8.1 was not read.

| Assumption | Result |
|---|---|
| An ingested file is durable on return | Holds for the file: it is hard-linked, synced, and its directory is synced. The sync of the `MANIFEST` was not read. |
| `checkpoint.sst` can outlive an ingestion as a hard link | Holds, and Weir unlinks it before writing. |
| A file without rows is refused | Never happens: each checkpoint has the manifest row. |
| `SstFileWriter.put` takes direct buffers from position to limit | Holds. |
| An iterator's bound outlives it, and it closes before the database | Holds: resources close in reverse order, under the read lock. `status()` is checked after each scan. |
| `RocksDB.close` loses nothing | It ignores errors, but there is no memtable or WAL to flush. Weir uses no range deletes. |

A second reading, for 0.2.0, covered the manual compactions, the bounded scans and the migration. Its source was `db/db_impl/db_impl_compaction_flush.cc` at commit `00197af`, again an older release.

| Assumption | Result |
|---|---|
| A failed `compactFiles` affects only that call | Not so: it sets the database's background error. Weir is still right, because any failed ingestion reopens the database before the next one. |
| Cancelling background work makes a running `compactFiles` return, without an error state | Holds: a shutdown is not recorded as an error. |
| A scan's visitor may ingest a file | **Wrong** if the database had opened read-only: reopening waits for the scan's own lock, and the migration hung. Fixed (`IndexMigrationTest`). |

A failed ingestion deletes its file, even if the `MANIFEST` record was written and only its sync failed. With `tools/disk-delay`,
each of an ingestion's 7 syncs was failed in turn. After the last, the index did not open again, in the same process or a new one.
Weir now keeps a second hard link until the ingestion succeeds, and links it under the name that the open reports as missing; all 7
recover. RocksDB checks the table's unique id, so another missing table is still corruption (`IndexDatabaseTest`).
`best_efforts_recovery` was rejected by reasoning: it would also hide the loss of any other table.

## Netty

Sources: the 4.2.21 sources jars of netty-transport and netty-codec-http. Those of netty-handler and netty-codec-base were
not available, so `SslHandler` and `FlowControlHandler` were checked by tests only.

| Assumption | Result |
|---|---|
| `HttpServerCodec` accepts a pipeline of any depth | **Wrong**: it drops the connection above 128. Fixed. |
| A truncated body is never delivered as complete | Holds: a premature close emits no `LastHttpContent`. |
| Ambiguous framing is refused | Holds for `Transfer-Encoding` with `Content-Length`, and for a last coding other than `chunked`. |
| `100 Continue` keeps requests and responses paired | Holds. |
| `ManualIoEventLoop` runs no tasks with a negative task timeout, and a wait of 0 is unbounded | Holds. |
| A RESP client can half-close a TLS connection and get its replies | Tested (`SecurityTest`). The HTTP port closes on a half-close. |

For 0.2.0, `SslHandler.closeOutboundAndChannel` was read in a published 4.1 source, and `ManualIoEventLoop` again in 4.2.21.

| Assumption | Result |
|---|---|
| `close()` through an `SslHandler` waits for the flush of `close_notify` | Holds. `ImmediateCloseHandler` therefore closes from the first context, and the Java client checks its own flag before it decodes each reply. |
| A task's exception reaches the loop's thread | Not so: Netty logs it and goes on. Every task passes `NettyEventLoop.runTask`, which stops the node. |
| The task queue is unbounded and in order, so a marker task runs after all earlier ones | Holds. |

Every path of `OutputBuffer` and `ClientConnection` releases its buffers. Weir counts pending bytes itself and does not use
channel writability on these paths.

## RESP and Redis Cluster

Sources: `cluster-shards.md`, `cluster-nodes.md` and `hello.md` in redis/redis-doc, and published excerpts of the protocol
specification and of `keyHashSlot`.

| Assumption | Result |
|---|---|
| CRC16/XMODEM modulo 16,384, with the first non-empty hash tag | Holds. |
| Fields of `CLUSTER NODES` and `HELLO` | Hold. |
| Fields of `CLUSTER SHARDS` | **Wrong** with TLS: the field is `tls-port`. Fixed. |
| Status and error lines contain no line break | Holds. |

## Linux

Sources: the PostgreSQL wiki page "Fsync Errors", and EnterpriseDB's article "Lost async page write (Linux) and fsync()
errors". The last three rows were checked against the code only.

| Assumption | Result |
|---|---|
| After a failed sync, a second sync proves nothing | Handled: the commit is written again from memory (`DiskErrorTest`). |
| A sync reports errors from before its descriptor was opened | **Not on every kernel.** Small files were written and synced through two descriptors, and now use one. No test can show it without a failing device. |
| A new or renamed file needs a directory sync | Done before a segment's first commit and after each blob. Deletions are not synced; a start removes unreferenced files again. |
| `O_DIRECT` needs aligned buffers, offsets and lengths, and still a sync | Holds. |
| Closing any descriptor releases a POSIX lock | Handled: a process opens a lock file once. |

## The storage and quorum paths

`WriteOperation`, `ReadOperation`, `Replica` and `CatchUp` showed no violated guarantee. Neither did the wait for a duplicate's
original, or segment recycling. A tombstone that only some replicas had collected did; see [watermark.md](watermark.md#replicas-collect-at-different-moments).

The replay did. It assumed that merges commute and are idempotent, and a collection breaks both: it removes a vector entry,
after which a lower sequence is accepted. `StoreModelTest` never moves a watermark, so it could not see this. `ReplayTest`
does, with writers that reuse low sequences.

| Option | Verdict |
|---|---|
| Collect at the watermark during a replay, with no record | Reasoned only. It cannot order a collection against a write whose lookup is pending. |
| Log each collection, after merging the key's logged writes | Chosen. It costs one small record for each collected key, and one lookup for each in a replay. Its speed was not measured. |
| Keep merging the records between the oldest unmerged write and the snapshot twice | First thought harmless. `ReplayTest` lost a value in 3 of 250 seeds, so the checkpoint now lists its unmerged writes. After that, 500 seeds passed. |

A replay can still store a write that was refused after its lookup, which the [guarantees](../docs/guarantees.md) allow, and
`ReplayTest` allows for it. Removing a delivered hint is still not logged.

## The review of 0.3.0

The measured rows are single runs on real processes with JDK 25.

| Wrong assumption | 0.3.0 | Now |
|---|---|---|
| Docker's `on-failure` starts a node after a reboot. | Not run | `unless-stopped`; not run |
| Each lookup asks DNS. | A seed's new address was dialed after 30.0 s. | 1.1 s |
| A held lock or a bind error is permanent. | Status 2, which the unit does not restart | Status 1 |
| A `stat` costs nothing. | See [the path check](commit-path-check.md). | |
| An inode number identifies a closed file. | A replaced `blobs` went undetected. | The entries stay open: `DirectoryMonitorTest`. |
| A lost final line feed means truncation. | A Kubernetes rotation would be refused. | Accepted if the real path has changed: `CredentialStoreTest`. |
| `Host` equals an absolute target's authority. | 404 | 200 |

Spring Data Redis fails on `KV.GET` with `ByteArrayOutput does not support set(long)`. The documented `ArrayOutput` was run with Spring Data Redis 3.5.4 and 4.0.0, with RESP2 and RESP3,
on plain and cluster connections, for two siblings, an absent key, `KV.MGET` and `KV.RANGE`.
