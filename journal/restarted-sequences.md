# Restarted sequences

Release 0.5.0 replaces all rules below with [one merge rule](merge-rule.md).

0.4.0 had three sets of rules for a writer whose sequence restarts: late markers, early restarts with their flags, and a horizon that stalled during faults.
Each read path applied its own subset ([VE-51](bugs/VE-51.md) to [VE-55](bugs/VE-55.md)).

## Invariants

| Invariant | Mechanism |
|---|---|
| All read paths give the same answer for the same copies, and it is what repair will store. | `CopyMerger` |
| Every change of a key reaches all three replicas before the watermark passes it. | `WriteRule` leaves a version at the stamp of each change. |
| A marker removes no value that was written after its period. | A write's horizon trails its own stamp by 2.5 s. |
| A marker that arrives late removes no version, and no value loses its writer. | `LateMarkers` writes the version again in branch 1 of its writer. |
| A read hides no stored value. | `EarlyRestarts`, its flags and `Origin.REPLICA_COPY` are deleted. |

`KeyState.merge` and all formats are unchanged.

## The horizon

A marker covers the lower sequences whose horizon is at most its bound. The horizon was the cluster's, which stalls while any member is unreachable, and at least the stamp less `node.absence_timeout_ms`.

| Option | Outcome |
|---|---|
| Preserve a value whose stamp is above the marker's bound | Reasoned. It needs a guard on every path on which the two meet, fallbacks included, and a context that saw the original does not replace the copy. |
| Raise the horizon in each watermark round | Built first. A coordinator that has just resumed stamps with an old horizon. |
| **Compute it from the stamp of each write** | Chosen. The decision stays inside the merge. |
| Also extend the bound of a write whose lag becomes known | Reasoned. A lag is only an upper bound, so the extended marker could remove a restart. |

**Cost.** Two nodes that reboot in isolation stamp with a lag. If that exceeds a write's TTL plus the grace period, the write no longer replaces the predecessor that the others took meanwhile.
Both are siblings until the writer's next write. 0.4.0 had this limit too, but only beyond a further `node.absence_timeout_ms`. The nodes [cannot tell](bugs/VE-53.md#why-040s-two-answers-cannot-return) that history from VE-53, which loses a value.

A retry that follows its write's period is now a new write during an outage too. It used to get `OK` and stay invisible.

## A preserved value

| Form | Outcome |
|---|---|
| Without a writer | 0.4.0. No later sequence replaces it. It remains while a member runs an earlier release, so that all nodes derive the same write. |
| At the late marker's position | Reasoned. Reads would report a sequence that the value never had. |
| The same position, with a horizon above the bound | Reasoned. No horizon is above a permanent bound. |
| A lower cover bound for the late marker | Reasoned. The old disk keeps the higher bound, which wins every merge. |
| **The same position, in branch 1** | Chosen. `WriterBranches` already spares a restart from earlier markers, and lets later ones replace it. |

The copy has another digest, because the original's marker can stay in branch 0 and would count as its delete. Deletes are preserved too, or a replica that missed one would bring its predecessor back.

A context that saw only the original needs rules of its own to replace the copy ([VE-64](bugs/VE-64.md)).

## Showing an early restart

0.4.0 hid a restart until the watermark had passed the higher sequence, since a write that this sequence had replaced could still arrive, and remove the restart with its own permanent marker.
Such a marker now counts as late, so reads show the restart and it stays.

**Wrong at first.** The first rule accepted the higher sequence from either state. In seeds 11000423 and 11000482 of that build, a value survived an acknowledged successor, probably on a replica that had missed both writes.
The rule now needs the higher sequence in the copy that holds the restart.

The rule applies only with [evidence](bugs/VE-77.md) that all other holders lack the marker, because its write may have been acknowledged ([VE-63](bugs/VE-63.md)).

**What remains.** If the earlier attempt of a restart with a TTL was replaced, and reaches one replica before the retry does, the merge takes the retry for deleted. No test has this order.
