# BK-47: Idle feed consumers stop replication and increments

Status: fixed

**Found by.** The independent tester of the guards (a model).

**How it showed.** With 300 blocked consumers on each node, the link and `weir backup --since` got `OVERLOADED` until their timeouts.

**Cause.** They shared the 256 requests that a node admits to the change feed.

**Fix.** `ChangeCoordinator` admits backups and links separately.

**Tests.** `ChangeFeedTest.admitsABackupBesideTheMostBlockedConsumers` fails without the fix. `idle_feed_consumers_stop_replication.py` passes.

**Cost.** A node can have more pages of the feed in memory.
