# VE-2: Four acknowledged writes left a key empty

Status: fixed

**Found by** the simulation (seed 2820744 of 0.2.0). The independent history tester (a model) showed it on real processes with one partition.

**Cause.** Two writers each sent a low sequence whose context had seen the other's high sequence. Each write replaced the next, in a cycle.
[An earlier entry](../superseded-writes.md) concluded that no check can exclude this. That holds only for a check of the write's own sequence: if neither high sequence is on a quorum, both pass.

**Fix**, from the independent design review (a model). A quorum must first hold, durably, every other writer's marker in the context. Only then does a quorum check the sequence.
So whatever supersedes a stored write reached a quorum later than everything in that write's context, and no cycle can satisfy that.

| Option (reasoned) | Why not |
|---|---|
| Ask both questions in one round | It excludes cycles of two writers only. Three replicas can each get three high sequences in another order. |
| Drop the unreplicated markers from the context | The write would replace less than it had seen. |
| Ignore a marker once the watermark has passed its timestamp | The marker of a write whose only disk was lost still acts through the context. |
| Wait for anti-entropy | With one node down, a current context would be refused for seconds. After 20 ms the replicas offer each other the key instead. |

**Tests.** `SequenceCheckTest.lowSequencesThatHaveSeenEachOthersHighSequenceLeaveAValue` and `contextsOfUnreplicatedWritesCloseNoCycle` failed with the old coordinator.
The second also failed with the fix of [VE-1](VE-1.md) while the simulated peers still reported protocol 4. The oracle's exemption for cycles is deleted.
`acknowledged_writes_leave_key_empty.py` passes.

**Cost.** A context with another writer's marker adds one round trip and one sync, which also waits for the repair writes that the store has already accepted.
On three local nodes of a busy host, the median of such writes was 2.7 to 3.2 ms with 0.2.0 and 5.8 to 8.8 ms after the upgrade (one run, four phases of 6 s each, not alternated).
A context that has seen a write on no quorum gets `OVERLOADED`, for ever if that write was lost, so the client must read again. In 3,000 seeds, 69 checks failed
that way, and 23,672 for lack of a read quorum.

The first round is a new message of peer protocol 5. A replica of 0.2.0 passes it unchecked, so this guarantee begins when the upgrade ends.
During a rolling upgrade under read-modify-write load, no write got `OVERLOADED` or `UNAVAILABLE`.
