# CL-43: `CLUSTER INFO` reports `ok` without a quorum

Status: fixed

**Found by** a model that replayed public reports about other stores on 0.3.0.

**How it showed.** With 2 of 3 nodes killed, the third reported `cluster_state:ok` after 30 s, while 200 of 200 writes and reads failed.

**Cause and fix.** The state meant only that the node had a ring. It now [needs evidence of a write quorum](../health-answers.md).

**Tests.** `HealthAnswerTest`, `LifecycleTest.isReadyOnlyWhileItHasAWriteQuorum`, `cluster_info_reports_ok_without_quorum.py`.
