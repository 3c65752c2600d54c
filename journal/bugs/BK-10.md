# BK-10: A node with an unfinished refill exits at every start after the upgrade

Status: fixed

It was seen once before the release, and the independent operator tester (a model) reproduced it.

**Cause.** `Format1Guard` compared the node's highest watermark with the cluster's. A refill stops the watermarks of that node's partitions only.

**Fix.** Each node saves its watermarks of format 1. A directory that lags the cluster is compared with a replica of its own partitions. A peer that 0.2.0 migrated has no such record; an unfinished refill then passes.

**Tests.** `UpgradeTest.nodeWhosePartitionsAllHadStoppedWatermarksStarts` failed without the fix. `upgrade_stops_node_with_unfinished_refill.py` passed (one run). The path for peers that 0.2.0 migrated was not run.

**Cost.** One small file, and one field in a clock sample, which 0.2.0 ignores.
