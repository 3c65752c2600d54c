# FE-34: A late report can move a vehicle back after a hinted one

**How it showed.** By reading the feed's guarantees. No run on real processes has shown it.

**Cause.** The feed can deliver an older state after a `HINTED` write. The indexer accepts a lower sequence with a later timestamp, because a raised `EPOCH` looks the same in an entry.

**Fix.** Open. Entries need the epoch of each sibling.

**Tests.** `SpatialIndexTest.ignoresALateReportThatFollowsAHintedOne` is expected to fail.
