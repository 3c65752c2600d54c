# ME-81: An idle node with a stale view takes healthy peers for unreachable

Status: fixed

**Found by** the simulator, in seed 1100008568.

**How it showed.** A coordinator had received no view for 28 s. A write without a `WRITER` failed after 2 ms, beside three healthy holders.

**Cause.** In their newer view, two holders shared no partition with the coordinator, and sent it no heartbeats. It probed them every 2 s, but cooled them as unreachable after 1 s of silence.
They were therefore no [witnesses](../dot-tokens.md) of the write's dot. One of the two witnesses answered that it was no holder any more, which left one copy.

**Fix.** A monitored peer gets a probe once it has been silent for 500 ms, so a missing heartbeat alone cools no peer.

Two other changes were rejected by reasoning. Keeping an unreachable node as a witness helps only if its token session is open. Answering unexpected heartbeats can make two former peers answer each other forever.

A write still counts only its witnesses. That is the open part of [VE-57](VE-57.md).

**Test.** `NewHolderWriteTest.nodeWithAStaleViewStillReachesPeersThatSendItNoHeartbeats` counted 5 cool-downs in 10 s without the fix. The seed passes, but the fixes change its course. It has not run on real processes.

**Cost.** Up to two probes a second for each such peer. An idle node cools a silent peer as stalled after about 800 ms, before it cools it as unreachable after 1 s.
