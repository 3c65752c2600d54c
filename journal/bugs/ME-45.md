# ME-45: One broken link evicts a healthy node

Status: fixed

**Found by** the independent membership tester (a model).

**How it showed.** The link between two followers was cut. One of them was emptied and fenced.

**Cause.** The poll follows a tree, and one relay's failed call counted as silence.

**Fix.** A member that the tree missed is also called by the leader, and through two other members, in parallel with the next poll. That covers a broken link of the leader too.

**Tests.** `WorkingNodeTest.oneBrokenLinkOfThePollMakesNoNodeAbsent`, and `broken_relay_link_evicts_healthy_node.py`.

**Cost.** Three more calls per silent member and poll.
