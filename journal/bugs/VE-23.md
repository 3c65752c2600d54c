# VE-23: `SUPERSEDED` rested on a write that one node held

Status: fixed

**Found by** the independent history tester (a model). A write with a writer and a context got `SUPERSEDED` because of one node's unsynced higher sequence.
After that node was killed, 29 and 34 of 100 keys showed the older value for ever. Release 0.2.0 has the bug too.

**Cause.** `SequenceCheck` took the first refusal as final, and a lookup sees unsynced writes. The same mistake was in `WriteOperation` if only one replica was usable,
and in `DeltaFactory` if the write's own context had seen the higher sequence.

**Fix.** Invariant: `SUPERSEDED` needs two nodes that durably hold a replacing write. An owner syncs before it refuses a check. After one refusal the check goes on, and asks that owner to repair the others.
Without a second refusal, or a quorum that passes the write, the answer is `OVERLOADED`.

**Tests.** Five tests of `RefusedWriteTest` failed without their parts of the fix, among them `contextWriteIsNotSupersededByAWriteThatOneReplicaHolds`.
`contextWriteIsNotSupersededByAWriteThatNoDiskHolds` first passed without it, because its slow disk also timed out the lookup. `unsynced_write_supersedes_context_write.py` passes, also with `--disk-loss`.

**Cost.** A refused check waits for one sync. With two replicas out, a late write gets `OVERLOADED`. An owner of 0.2.0 still refuses without a sync.
