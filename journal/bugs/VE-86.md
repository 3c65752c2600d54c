# VE-86: A returning pair that takes a write makes reads show expired values again

Status: open

**Found by** an independent tester (a model), by reading the fix of [VE-80](VE-80.md). The simulator and real processes confirmed it. It was not run on 0.4.0.

**How it showed.** As in [VE-83](VE-83.md), but the pair acknowledged other keys before it reached the running node. Quorum reads showed 50 of 50 values with a TTL of 15 s from 33 s to 38 s after their writes.

**Cause.** The new writes really lag by the pair's outage. One range held the writes of all timelines, and only the oldest could be left out, so the earlier writes got that lag too.

**Fix.** Invariant: each unconfirmed write is in the range of a timeline that is not ahead of the clock that stamped it. `TimelineWrites` keeps one range for each.
At a jump, an earlier timeline's range gets at most the peer's lead over that timeline. The entry keeps that lead, because the partner may jump to this node instead of the peer.
Beyond 8 earlier timelines, the oldest ranges join the current one. That, and a frame without the list, give the previous lag, which can only delay an expiry.

**A mistake on the way.** The first build recorded no write that the union of all ranges already contained. Such a write could get an earlier timeline's lower lag, and expire early.
The new `LagTrackerTest` checks that no jump counts towards a write's age, in random histories of reboots, frames and writes. That build failed 123 of 20,000. The final one failed none, nor did the code before this fix and before that of VE-83.

**Tests.** `LaggingStampTest.pairThatWritesInAThirdTimeline…` and `pairThatWritesBeforeItRejoins…` failed without the fix, and so did `returning_pair_revives_expired_values.py --write`.
The entries also settle the tester's second lead. A node that returned with a middle timeline added the earlier lag again, 16 s instead of 8 s (`nodeOfAMiddleTimelineAddsNoEarlierLagAgain`).

**Cost.** 73 bytes a frame for each timeline, up to 9, only while a clock is unconfirmed and has met several. Frames have the list once every member runs 0.4.1. The clock's blob and samples have it too, and earlier releases ignore it.
By reading, a later jump that records a lag still raises all earlier ones to the sum of the jumps.

**With [one cluster clock](../cluster-clock.md).** It is back, as a cost of the contract. The values are unconfirmed, and a replica that was down has a younger copy. Quorum reads showed 11 of 50 values with a TTL of 15 s until 38 s after their writes, although `STALE` reads had hidden them.
