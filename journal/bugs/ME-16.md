# ME-16: A leaving node counts as a third host

Status: fixed

**Found by.** The independent operator tester (a model).

**How it showed.** While the last node of a third host was leaving, the failure of another host refused 579 of 600 writes.

**Cause.** Copies had to be on distinct hosts, but a leaving node takes no hints.

**Fix.** Only active members count towards three hosts.

**Tests.** `MemberListTest` fails without the fix. `leaving_node_refuses_writes_with_two_hosts_up.py` passes.

**Cost.** Both copies of a write can be on one host from the start of that removal, instead of from its end.
