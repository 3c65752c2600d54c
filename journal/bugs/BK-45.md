# BK-45: `replication wait` never succeeds beside one dead and one slow node

Status: fixed

The independent backup tester (a model) found it on real processes. Both clusters had equal values, and `wait` failed after 60 s.

**Cause.** `caught_up` needs the slow node's log for the partitions that it shares with the dead one. Reads left it out for its other partitions, so its position stopped at their first key.

**Fix.** A poll always asks each node without which some partition lacks two complete logs, and gives it a quarter of the remaining time.

**Tests.** `ChangeFeedTest.catchesUpBesideADeadAndASlowNode` failed without the fix. `wait_never_succeeds_beside_slow_and_dead_node.py` passes.

**Cost.** In that state, every page waits for the slow node.
