# ME-51: A Kubernetes pod cannot rejoin after a scale-down

Status: open

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `host remove` and a scale-down, a scale-up created `weir-3` again. `host add` refused it, and it never became ready.

**Cause.** The manifest names the nodes after the pod, and a removal bans a name for good.

**Fix.** None yet.

| Option | Assessment |
|---|---|
| Name the nodes after the machine | Reasoned. The script would pass, but a pod that loses its machine would no longer rejoin by itself, and a machine that is used again is still banned. |
| At its first start, a host takes the first name of a fixed sequence that is not banned | Not built. A replaced volume would find its member's name again. The supervisor must learn the bans from the seeds. |

**Tests.** `kubernetes_pod_cannot_rejoin_after_scale_down.py` is the expected failure.

**Cost.** None.
