# CK-5: The documents gained 31 limits after failures, and contradicted themselves in 16 places

Status: partly fixed

**Found by** the independent reviews of the promises and of the documented limits (models).

**Cause.** A failure was described on one page, and the promise on another stayed unqualified.

**Fix.** No promise was weakened. Where the stronger statement is still false, its page links to the README's known issues. Such a link settles the contradiction, and does not fix the bug.

| Item | Statement | State |
|---|---|---|
| 1 | A healthy cluster answers `SUPERSEDED` and `SIBLINGS`. | The acknowledgement before the lookup is deleted ([VE-9](VE-9.md)). |
| 2 | A quorum read always shows an `OK` write. | The empty key is fixed ([VE-2](VE-2.md)). Linked for [VE-11](VE-11.md), [VE-15](VE-15.md) and [VE-16](VE-16.md). |
| 3 | A `SUPERSEDED` write is never seen. | True now, also for the Java client ([CL-1](CL-1.md), [VE-8](VE-8.md)). A retry after the key has forgotten the higher sequence is a new write. |
| 4 | Any two healthy nodes suffice for a write. | The failing seeds are fixed ([CK-1](CK-1.md)). The manual requires distinct hosts, for durability. [VE-1](VE-1.md) added an exception for a writer with a context, and [TI-9](TI-9.md) is open. The changelog of 0.2.0 keeps its wording. |
| 5 | Replicas converge in 60 s. | Linked. The guarantees name the miss on 120 nodes, and no longer except a large backlog ([TI-3](TI-3.md), [TI-8](TI-8.md)). |
| 6 | The fault p99 is under 50 ms. | Linked. The performance page lists all four cases as missed promises ([TI-7](TI-7.md)). |
| 7 | A value ends at most 4 s early. | Linked ([VE-11](VE-11.md), [VE-15](VE-15.md)). |
| 8 | With `ttl.count_downtime=false`, no clock error hides a value early. | Linked ([VE-15](VE-15.md), [BK-8](BK-8.md)). |
| 9 | A restore revives nothing and drops nothing. | Narrower after this release's fixes, and linked ([BK-8](BK-8.md), [BK-9](BK-9.md)). |
| 10 | Only a malformed frame ends a connection. | The protocol page now names the third wrong password too. That guard is a promise itself, and stays. |
| 11 | A long pipeline is slowed and not refused. | The sentence now points to the overload limits, which are promises too. |
| 12 | With one node down, every key stays readable. | Linked ([TI-9](TI-9.md), [VE-9](VE-9.md)). The runbook says that `HINTED` needs two running nodes. |
| 13 | `DATA_LOSS` means that copies were lost at once. | Linked ([ME-15](ME-15.md)). |
| 14 | A node may start from a disk snapshot. | The storage page now agrees. Only a copy of the files one by one needs a stopped node. |
| 15 | A node that is far behind gets no writes. | That mechanism and both statements are deleted ([TI-1](TI-1.md)). |
| 16 | The tarball needs only a Java runtime. | False: the launcher needs Bash, GNU findutils and util-linux, as the deployment page says. The README now says so too. |

**What remains.** The 31 limits were not reviewed one by one. The conditions under promises 4 and 5 and the section on clocks still narrow the original requirements.

**Tests.** None: the pages were compared with each other and with the bugs' records.
