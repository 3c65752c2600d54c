# ME-82: A peer's new disk hides a clone, and quorum reads miss `OK` writes

Status: fixed

**Found by** the independent tester of the fixes of ME-75 to ME-77 (a model), on real processes. 0.4.0 has it too.

**How it showed.** A node was disconnected and kept running, and a copy took over its address. A peer's disk was replaced. The copy and the third replica acknowledged 200 writes and stopped, and the original reconnected.
All 200 quorum reads returned no value. If both disks of the writes were lost, there was no `DATA_LOSS`.

**Cause.** Only the claims showed a name conflict, and the peer's new disk had no claim of the original for the clone to follow. The answer had the clone's position, but the original took that for a rollback that its syncs had repaired.

**Fix.** Invariant: no copy counts by a sync from before the news of a lost process. In `DiskCheck.showsConcurrentProcess`, a lost position that the peer's previous answer lacked is a conflict, whatever the claims show.

**The same mistake elsewhere**, confirmed in the simulator:

- A peer's first answer has no previous one. An unknown process with a later incarnation is now a conflict there. After any other new rollback, the copies that were caught up catch up again.
- `SourceCheck` also required the witness to have the source's claim. It now suffices that the witness has answered the source's process before.

If only a first answer reveals a clone with a slow clock, reads are correct, but `DATA_LOSS` is missed: see [ME-84](ME-84.md).

**Tests.** Three cases of `ReplacedPeerTest` and the three `…OnlyAFirstAnswerRevealsTheClone` cases of `LateConflictReportTest` failed before. `replaced_peer_hides_clone.py` is the first case, also with `--erase`.

**Cost.** If a peer reveals a rollback late, the node's copies do not count until another catch-up, which takes at least 5 s. One more field in a message of protocol 7.
