# BK-61: One node with broken peer links fails a backup

Status: open

**Found by.** An independent backup tester (a model). It is a regression from [BK-39](BK-39.md).

**How it showed.** In an idle cluster of five, the first replica of partition 0 was cut off from all its peers, or from two. The backup waited for its whole timeout, named healthy nodes and exited with 1, in 4 of 4 runs.

**Cause.** `PageClient.checkDelivery` always asked the same node, which reports each member that it cannot reach as undelivered.

**Tests.** `isolated_node_fails_backup.py` is expected to fail.
