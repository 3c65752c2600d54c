# VE-83: Two nodes that return together make quorum reads show expired values again

Status: open

**Found by** an independent tester of the clocks (a model), on real processes, from a lead in random reboots. 0.4.0 has it too.

**How it showed.** Four nodes lost power twice while one stayed down. Two acknowledged 50 values with a TTL of 15 s, and one of them lost power. It later started beside a node with writes of another timeline, and reached that node before its running partner.
`STALE` reads had hidden the values at 17 s. Quorum reads then showed them until 36.7 s after an outage of 20 s, and until 61.2 s after one of 45 s (3 of 3 runs). The script forces that order with a pause of 4 s. Three controls passed.

**Cause.** `LagTracker.addUnconfirmed` attributed the writes of two timelines to the node's current one, which is new after a reboot. The running peer does not know that id, so `recordJump` counts the whole outage as their lag. It is a gap in [VE-80](VE-80.md).

**Fix.** Invariant: merged writes belong to a timeline whose clock is ahead of neither. If one of the two timelines already lists the other with a lead of 0, it qualifies, and the running peer knows it.
The pair then records the same lag as the node with the later timeline would alone. Otherwise the current timeline is used, as before. [VE-86](VE-86.md) covers a pair that takes a write first.

Skipping the lag at the jump was rejected by reasoning. The clock would then lead a timeline that it lists with a lead of 0, and another node's writes of that timeline would expire early.

**Tests.** `LaggingStampTest.pairWithWritesOfTwoTimelinesRevivesNoExpiredValue` failed without the fix. `returning_pair_revives_expired_values.py` passes.

**Cost.** None. No format changes.

**With [one cluster clock](../cluster-clock.md).** It is back, as a cost of the contract. The values are unconfirmed, and a replica that was down has a younger copy. Quorum reads showed 11 of 50 values with a TTL of 15 s until 38 s after their writes, although `STALE` reads had hidden them.

It is an open bug and no limit: the node that kept running has the older copy, and 0.4.1 used that. The replica fetches no age for a version that it already holds.
Hiding an unconfirmed value by both clocks unless a lag is known was rejected by reasoning. A slow wall clock that is corrected during a reboot then looks like an outage, and hides a live value. Only the deleted timelines told the two apart.
