# ME-52: A Kubernetes update stops a second pod

Status: fixed

**Found by** a review of the manifests (a model).

**How it showed.** On the API server and controllers of Kubernetes 1.34.3, `weir-0` was not ready, and `kubectl rollout restart` deleted `weir-2` at once.

**Cause.** The StatefulSet controller ignores the disruption budget. With `podManagementPolicy: Parallel`, it waits only for pods with higher ordinals.

**Fix.** The update strategy is `OnDelete`. `update-pods` evicts each outdated pod, so the API server enforces the budget.

**Rejected by reasoning.** `OrderedReady` starts one pod at a time, and no pod is ready without the others.

**Tests.** `kubernetes_update_stops_second_pod.py`, which needs the Kubernetes server programs and is not in CI. No kubelet has run the manifests.

**Cost.** An update needs one more command.
