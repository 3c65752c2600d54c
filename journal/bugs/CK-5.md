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

**The 31 limits.** The lead developer (a model) compared each with the requirements and the bugs' records. A limit that narrows a requirement must be fixed or be a known issue.

| Limits | Statement of 0.2.0 | State |
|---|---|---|
| 1 | A superseded context can empty a key. | Fixed ([VE-1](VE-1.md), [VE-2](VE-2.md)) |
| 2 | Memory may not be restored. | [VE-16](VE-16.md) |
| 3, 5 | A hidden pause frees a value early, and any clock fault can do so by 4 s. | [VE-15](VE-15.md) |
| 4 | Fast clocks at a restart hide values. | [VE-11](VE-11.md) |
| 6 | In a fault, a sequence that a higher one replaces can be acknowledged. | Stays. Refusing it would need a read quorum for every plain write. The acknowledgement before the lookup is deleted. |
| 7 | A value can outlast its TTL. | [VE-12](VE-12.md), [VE-20](VE-20.md). The eighth of a TTL under wrong clocks stays; the requirements have no TTL. |
| 8 | A retry revives a value beyond 256 writers. | Fixed for new data ([VE-10](VE-10.md)) |
| 9 | A retry's `SUPERSEDED` says nothing about an earlier request. | Stays, since a node cannot know that request's outcome. The Java client's answer is fixed ([CL-1](CL-1.md)). |
| 10 | Two processes must not share an address. | They no longer count together ([ME-5](ME-5.md)). |
| 11 | `DATA_LOSS` can be false. | [ME-15](ME-15.md) |
| 12 to 15 | Errors can be late after a restart, in a flood, in a pipeline and in a pause. | [TI-5](TI-5.md). A pipeline that succeeds is still slowed; its writes can reach two nodes. |
| 16 | A restarted sequence fails reads. | [VE-9](VE-9.md) |
| 17 | Rare seeds refuse a write or miss 60 s. | Fixed ([CK-1](CK-1.md)) |
| 18 to 20 | Reboots, moves and empty nodes refuse requests while another node is down. | [TI-9](TI-9.md) |
| 21, 22 | A key's metadata is limited, and a reset tracker needs an `EPOCH`. | Stay, as explicit refusals of one key. A key can no longer lock itself ([VE-6](VE-6.md), [VE-19](VE-19.md)). |
| 23 | A full disk can refuse deletes; the upgrade from 0.1.0 stops all nodes. | [ST-15](ST-15.md). The stop stays. |
| 24, 29 | Convergence can miss 60 s. | [TI-3](TI-3.md), [TI-8](TI-8.md) |
| 25 to 28 | The 50 ms need sharded clients, no burst, 4-core gateways and the cache. | [TI-7](TI-7.md) |
| 30, 31 | Two unsafe settings, and storage limits | The defaults are safe, and no requirement is narrowed. |

**Statements that this release's fixes changed.** A later independent review (a model) compared the manual with the promises of 0.2.0.

| Promise | State |
|---|---|
| A key at its metadata limit accepts writes again. | Stated again, with a known issue ([VE-10](VE-10.md)) |
| Two copies are on distinct hosts if there are three. | Stated again, with a known issue ([ME-16](ME-16.md)) |
| Without a quorum, a pipeline fails within one deadline. | Stated again, with a known issue ([CL-32](CL-32.md)) |
| Repair has at most 8 MiB outstanding per source. | Fixed ([TI-15](TI-15.md)) |
| Two lost copies raise `DATA_LOSS`. | A known issue ([ME-29](ME-29.md)) |
| Clock faults prolong a value only within the stated limits, and `ttl.count_downtime=false` hides none early. | [VE-41](VE-41.md), [VE-29](VE-29.md) |
| `AUTH` waits for all earlier commands. | Stays limited to ordered connections. After `KV.UNORDERED`, its wait broke the promise that one slow key delays no other ([CL-22](CL-22.md)). `HELLO` still waits there. |
| Slow syncs raise `DISK_SLOW`. | Not narrowed: 0.2.0 also compared a node with its peers. The page now defines slow. |
| A node that is far behind gets no writes. | Stays deleted. It described the mechanism that broke the 60 s of convergence ([TI-1](TI-1.md)). |
| Only a malformed frame ends a connection. | Not narrowed: 0.2.0 documented the third wrong password too (item 10). |
| Ring changes need most voters. | Not narrowed: 0.2.0 said that a suspended host catches up before it counts, and its voter now does too. [VE-16](VE-16.md) records that cost. |

That review also found pages that disagreed on the lease, reads after a hidden pause, the demo's exit status, cold nodes and the marker limit. They are corrected.

**What remains.** The conditions under promises 4 and 5 and the section on clocks describe those open bugs.

**Tests.** None: the pages were compared with each other and with the bugs' records.
