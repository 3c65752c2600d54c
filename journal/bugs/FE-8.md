# FE-8: `caught_up` never comes during a rolling restart

Status: fixed

The independent feed tester (a model) found it on real processes. `weir changes --until-caught-up` had printed all keys, and still ran after 45 s.

**Cause.** A log with a gap does not count, and a gap ended only when every node answered. Only backups read a gap again while another replica was silent.

**Fix.** Every consumer does so now. See also [BK-45](BK-45.md).

**Tests.** `ChangeFeedTest.catchesUpDuringARollingRestart` failed without the fix. `caught_up_never_set_while_node_is_down.py` passes.

**Cost.** The consumer gets the keys since its resolved stamp again.
