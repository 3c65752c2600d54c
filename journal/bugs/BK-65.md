# BK-65: One node's refusal ends a backup or a restore

Status: fixed

**Found by.** An independent backup tester (a model), by reading. A unit test showed it. It was not run on real processes.

**How it showed.** A page failed at once if one node answered 401, 404 or 500, although the other replicas would have served it.

**Cause.** `PageClient` took every status but 409, 429 and 503 for the cluster's verdict on the request. One node can have another password, another program on its port or an internal error.

**Fix.** After 401, 403, 404 or any 5xx it tries the other nodes, and fails once three of them, or all, have refused in one round.

**Tests.** `CompletenessTest.pageFailsOnlyIfAllNodesRefuseIt` failed before.

**Cost.** If one node is down and the other two refuse, the command retries until `--timeout`.
