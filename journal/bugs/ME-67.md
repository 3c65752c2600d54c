# ME-67: One broken link between two hosts evicts a healthy node

Status: fixed

**Found by** an independent membership tester (a model). A regression of [ME-62](ME-62.md).

**How it showed.** The link between two of four hosts broke, and a node on one of them restarted. It was restored and fenced, although it answered the leader and served every request.

**Cause.** The relays of the detours were the first two names, which were on one host. One link then failed two detours at each poll.

**Fix.** The relays are on distinct hosts other than the leader's, and in distinct zones if possible. Failures count once per host, and once per zone other than the member's.
A detour whose relay does not answer counts for nothing, because the leader then bypasses the relay and repeats its direct call.

**Tests.** `WorkingNodeTest.brokenLinkBetweenTwoHostsMakesNoNodeAbsent` and `broken_host_link_evicts_healthy_node.py --leader-elsewhere --restart`. `brokenLinkBetweenTwoZonesMakesNoNodeAbsent` passed before the fix too.

**Cost.** None measured. Two broken links can still make a node absent.
