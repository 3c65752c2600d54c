# VE-80: A returning node made reads show expired values again

Status: fixed

**Found by** the independent core tester (a model). It is a gap in the fix of [VE-70](VE-70.md), and 0.4.0 has it too.

**How it showed.** Two nodes acknowledged 50 values with a TTL of 15 s on clocks that lagged by 11 s, and lost power. One returned at once, and reads hid the values after 18 s. The other returned after 42 s, and quorum reads showed all of them from 49 s to 58 s.

**Cause.** The first node's jump recorded the lag of 11 s, and made it forget the timeline of the writes. The second node's jump of 52 s, which included its own outage, then counted as their lag.

**Fix.** Invariant: a clock leads no timeline in its list by more than the sum of its recorded jumps. The list now outlasts a jump, and a node that jumps to that clock records at most that sum.

Taking the lag that the peer publishes for the timeline was rejected by reasoning. The peer may have it from a node whose clock is behind its own, and values would expire early.

**Test.** `LaggingStampTest.nodeThatReturnsAfterItsPeersJumpRevivesNoExpiredValue` failed without the fix. The script is `returning_node_revives_expired_values.py`.

**Cost.** The list of VE-70, with its limit of 16 timelines. It is sent only once every member runs 0.4.1.
