# ST-51: A replay merges a refused write whose refusal record is corrupt

Status: fixed

**Found by** the independent core tester (a model), by reading. The fixer confirmed it in tests of the real store. It was not shown on real processes.

**How it showed.** A delete with a context got `SUPERSEDED` on an uncached key. One bit of its `REFUSAL` record was flipped before a restart. The replay applied the context, which removed an acknowledged sibling. Repair would spread that.

**Cause.** A write to an uncached key is logged before its lookup, and only a later record marks it as refused ([VE-24](VE-24.md)). Without that record it has the bytes of a repair, which a replay must merge even if its version is superseded.

**Fix.** A replay that has lost a commit merges no delta that it finds superseded. The node reports the loss and catches up, which repeats a skipped repair. That fixes one of three tested cases.

**What remains.**

| Case | Why the fix misses it |
|---|---|
| The refusal is in the last commit | That commit looks like a torn tail, so no catch-up would repeat a skipped repair. |
| A repair brought the higher sequence during the lookup | The log is that of an accepted write which the repair followed. |
| By reading: another refusal, such as the sibling limit | The same decision applies to a repair's 65th sibling, which must stay. |

| Option (reasoned) | Why not |
|---|---|
| Write the refusal twice | Only a second commit separates the copies, and the replay can lose both. |
| Log an acceptance instead | It adds a record type, and a second sync to each write of an uncached key. |
| Log a write with a context only after its lookup | It would remove the loss of siblings. It changes the order of the write path, and was not tried. |

**Tests.** `CorruptionTest.refusedWriteRemovesNoSiblingIfItsRefusalIsCorrupt` failed without the fix. `…InTheLastCommit` and `…AndFollowsARepair` are expected to fail.

**Cost.** After a lost commit, the node fetches the skipped repairs again. No format changes.

**In 0.5.0.** A write with a context to an uncached key is logged only after its lookup has admitted it, so no log has the context of a refused write. Such a write waits for the lookup and then for the sync, instead of for both at once. A replay that has lost a commit repeats every refusal, not only `SUPERSEDED`. `CorruptionTest.contextOfARefusedWriteIsNeverLogged` replaces the three tests. A write without a context that was refused for a key limit can still be replayed if its refusal is in a damaged last commit, like any write of a torn tail. It removes no other writer's value.
