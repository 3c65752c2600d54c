# VE-89: A read repair removed a restart that followed its read

Status: fixed

**Found by** the independent core tester (a model), by reading. The fixer confirmed it in the simulation. It was not shown on real processes.

**How it showed.** One replica had a [late marker](../restarted-sequences.md), and two reads sent it to the others. A restarted sequence got `OK` from those before the read repairs arrived, and was then removed from both.

**Cause.** A read preserves only the versions that it has seen. The receiver merged its result without `LateMarkerGuard`, as it did for `WriteBack` and `MERGE_MARKER`.

**Fix.** Invariant: only repair merges a marker that may be late for a version which the sender has not preserved. `WriteService` refuses such a state for all three messages, and repair delivers it.
Calling the guard instead was rejected by reasoning: it would take the coordinator for the marker's source, and the real source for a second holder.

As in repair, the lookup and the merge are two steps. By reasoning, a restart that arrives between them is removed from that replica, and returns from the other one that acknowledged it.

**Tests.** `LateMarkerTest.delayedReadRepairKeepsARestartThatFollowedTheRead`, `writeBackKeepsARestartThatFollowedTheRead` and `markerMergeKeepsARestart` each lost the restart without the fix.
The last sends the message itself. No sequence of client requests is known that makes a coordinator send such a marker.

**Cost.** One more metadata lookup for a state with a marker below the write horizon; the time was not measured. A page that needs a refused write-back fails until it is read again or repair has decided the key.
