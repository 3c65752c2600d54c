# ME-51: A Kubernetes pod cannot rejoin after a scale-down

Status: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `host remove` and a scale-down, a scale-up created `weir-3` again. `host add` refused it, and it never became ready.

**Cause.** The manifest names the nodes after the pod, and a removal bans a name for good.

**Fix.** Under `host run`, a node that has never joined and learns that its name is banned records the next name of a fixed sequence in its directory, and restarts (`NameSequence`).
An empty volume of a member thus finds that member's name again. A banned voter's name is kept, because the recovery of the metadata log can need it.

| Rejected by reasoning | Why |
|---|---|
| Name the nodes after the machine | A pod that loses its machine would no longer rejoin by itself, and a machine that is used again is still banned. |
| Lift the ban for an empty directory | The release of holders and the metadata log rely on a ban being permanent. |

**Tests.** `HostIdentityTest.onlyAnEmptyDirectoryGivesUpABannedName`, `NameSequenceTest` and `kubernetes_pod_cannot_rejoin_after_scale_down.py`.

**Cost.** One restart per banned name. `host add` now waits 12 s instead of 3 s before it reports a host without nodes. The supervisor's log prefix stays the first name.
