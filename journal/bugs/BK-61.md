# BK-61: One node with broken peer links fails a backup

Status: fixed

**Found by.** An independent backup tester (a model). It is a regression from [BK-39](BK-39.md).

**How it showed.** In an idle cluster of five, the first replica of partition 0 was cut off from all its peers, or from two. The backup waited for its whole timeout, named healthy nodes and exited with 1, in 4 of 4 runs.

**Cause.** `PageClient.checkDelivery` always asked the same node, which reports each member that it cannot reach as undelivered.

**Fix.** After a reply with a gap, `HintDelivery` asks one other node, in rotation, with the same check id. A partition is still complete only when a node reports no gap for it.

**Tests.** `CompletenessTest.gapEndsOnlyWhenSomeNodeOfTheClusterReportsNone` fails without the fix. `isolated_node_fails_backup.py` passes, also with `--partial --link`.

**Cost.** A poll that finds a gap makes a second request. A node that does not answer it delays the poll by 4 s, and is then avoided for a minute.
