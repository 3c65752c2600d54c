# VE-33: A restarted sequence is refused after a context replaces its value

Status: fixed

**Found by.** The simulation, with seed 31001017 on 6b1e0173.

**How it showed.** A writer had restarted its sequence, and 57 got `OK`. A context replaced that value, and 58 then got `SUPERSEDED` by the sequence from before the restart. One node had a restored disk, and others a stale view.

**Cause.** A replica whose watermark had not passed the old marker recognized a restart only by a lower version that it still held.

**Fix.** Invariant: no two caught-up replicas refuse the successor of a restart that a quorum has stored. The evidence is now a marker of that writer which was stamped after the old bound, and no context removes a marker.
A rolled-back replica has lost that evidence too, so a replica that is not caught up no longer confirms such a refusal. If one owner stores the write, the coordinator sends it again to those that refused it.
[VE-9](VE-9.md) decides between `OK` and `HINTED`.

**Tests.** In `OldWriteTest`, `restartedSequenceContinuesAfterAContextReplacesItsValue` and `rolledBackReplicaConfirmsNoRefusalOfARestart` failed without the fix. They replace the replay of the seed.
On real processes, `hinted_restart_fails_reads_and_writes.py` got `SUPERSEDED` for 41 of 133 keys on 12e41727, and for none of 130 with the fix.

**Cost.** An early restart gets `OVERLOADED` instead of `SUPERSEDED` unless two caught-up replicas refuse it. No format changes.

**Three other seeds were errors of the simulation.**

| Seed | Failure | Cause and correction |
|---|---|---|
| 41004497 on 12e41727 | A restart got `SUPERSEDED`, and appeared. | The simulated network delivered the write's frame twice, and a replica stored the second after it had refused the first. `PeerNetwork` never sends a frame again. The simulation still duplicates every other message. |
| 6 of 600 with `CORRUPT_KEY` added to `RESTARTED_WRITERS` | A first restart was still refused after the time in which a healthy cluster forgets. | Each followed a corruption by at most 7 s, and no watermark advances while a replica catches up. A corruption first ended the cluster's healthy period, and those 600 seeds passed. An independent reading found that too loose, so it now suspends that period for 12 s ([CK-2](CK-2.md)). |
| 42000806 with `SUSPENSIONS`, on a development build | A sequence check got `OVERLOADED`. | No read quorum existed for 684 of its 750 ms. The check had seen one pair of replicas at the start, and another at the end. It now needs the same pair. |
