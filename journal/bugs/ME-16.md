# ME-16: A leaving node counts as a third host

Status: fixed

**Found by.** The independent operator tester (a model).

**How it showed.** While the last node of a third host was leaving, the failure of another host refused 579 of 600 writes.

**Cause.** Copies had to be on distinct hosts, but a leaving node takes no hints.

**Fix.** Invariant: each host that counts towards three has a node that takes hints. If the cluster spans three hosts only with its leaving replicas, those count and take hints.

**Tried.** The first fix counted only active members. An independent review of the promises (a model) found that one host then acknowledged 600 of 600 writes from the start of the removal, and none on 0.2.0.

**Tests.** Two tests of `LeavingHostTest` failed on the first fix. `leaving_node_refuses_writes_with_two_hosts_up.py` passes, also with `--one-host`.

**Cost.** Such a node departs only after it has delivered those hints, so its removal waits for the failed host.

**What remains.** A node stops counting with its last partition, at least 3 s before its ban, and longer while it cannot hand off its data. It may be banned once it has reported itself empty, so it cannot take hints then.
Counting it without hints would bring back the refused writes. `LeavingHostTest.oneHostAcknowledgesNoWriteAfterTheLastTransfer` is the expected failure.

## 0.4.0: a ring change ends the count

This supersedes the remainder. A leaving third host counts, and takes hints, until it has no partition, is no voter and has reported itself empty. The ring then records it as `DRAINING`, and `host_count` in the status falls to 2.
It takes no more hints, and is banned after another 3 s without data. If it stops in those 3 s, it stays listed in a cluster of two hosts.

Counting it until the ban was rejected by reasoning. It cannot take hints once it may be banned, so a host failure that also ends the metadata quorum would refuse all writes. That would only delay by 3 s what the operator has ordered.
A cluster of mixed releases keeps the old rule, since 0.3.0 cannot decode the state. `LeavingHostTest` has no expected failure any more.
