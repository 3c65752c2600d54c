# ME-30: A zone outage concentrates the metadata voters for ever

Status: fixed

**Found by.** The independent operator tester (a model). Release 0.2.0 has it too.

**How it showed.** After one of three zones had been down for 40 s, the voters stayed at 0, 3 and 2 per zone, with status `HEALTHY`. Losing the second zone then lost the metadata quorum, and `node replace` failed.

**Cause.** The spread was considered only when a voter had to be replaced.

**Fix.** Invariant: while all voters answer, no reachable node would spread them better. The leader adds such a node, and removes the voter that shares most hosts, and then zones. Each exchange lowers the number of shared pairs, so the exchanges end.

**Tests.** `VoterSpreadTest` failed before, and also checks that the ring then stays unchanged. `zone_outage_concentrates_voters.py` passes; only the tester's form of it was run without the fix.

**Cost.** A returning or added node can cause a change of voters, and of the leader. The fix made [ME-34](ME-34.md) more frequent.
