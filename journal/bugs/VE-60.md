# VE-60: A write that got `SUPERSEDED` could appear

Status: fixed

**Found by** an audit of the documented limits, which allowed this for an old directory. The simulator's oracle excused it.

**Cause.** The documented history needs a copy that outlasts its successor, and such a write already gets `HINTED`. Another history remained, and was found by reading.
Two replicas have an old disk's higher sequence, and refuse a lower one. The third stores that write, and [preserves](../restarted-sequences.md) it when the late marker arrives.

**Fix.** A replica that is still offering an old write to the others reports that a copy may have an effect. The write then gets `HINTED` if a node may have stored it.
The oracle's two excuses and the documented limit are deleted.

**Tests.** `LateMarkerTest.lowerSequenceIsNotSupersededWhileAReplicaLacksTheOrphan`.

**Cost.** During a backfill, more lower sequences get `HINTED` instead of `SUPERSEDED`.
