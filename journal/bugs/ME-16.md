# ME-16: A leaving node counts as a third host

Status: partly fixed

**Found by.** The independent operator tester (a model).

**How it showed.** While the last node of a third host was leaving, the failure of another host refused 579 of 600 writes.

**Cause.** Copies had to be on distinct hosts, but a leaving node takes no hints.

**Fix.** Only active members count towards three hosts.

**Tests.** `MemberListTest` fails without the fix. `leaving_node_refuses_writes_with_two_hosts_up.py` passes.

**Cost.** Both copies of a write can be on one host from the start of that removal, instead of from its end.

**What remains.** That cost breaks the promise of distinct hosts, as an independent review of the promises (a model) found. The script's `--one-host` is the expected failure: one host acknowledged 600 of 600 writes, and none on 0.2.0.
The fix stays, because the finished removal allows the same copies, and undoing it would stop writes when one host fails.
Keeping both promises needs a leaving node that takes hints, but it may be banned once it has reported itself empty. Taking hints while it still owns a partition would shorten the gap. That was not built.
