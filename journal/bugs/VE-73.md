# VE-73: A slow network blocked a key whose values a consumer deletes

Status: fixed

**Found by** an independent tester (a model). It came with the fix of [VE-57](VE-57.md), and 0.4.0 does not have it.

**How it showed.** One key got 20 writes a second without a `WRITER`, and a consumer deleted what it read. With 140 ms per peer packet, 250 of 1,500 writes got `SIBLINGS`, and so did all in the next 120 s.

**Cause.** [VE-66](VE-66.md) limited the actors of short-lived values only, on the wrong guess that the sibling limit bounds the others. It counts live values, but a replaced value or a delete keeps its actor until the watermark has passed it.

**Fix.** The limit of 8 per key, coordinator and grace period applies to every write.

**Tests.** `SlowDotQuorumTest.valuesThatAConsumerDeletesLeaveFewActorsOnASlowNetwork` found over 200 actors without the fix. The script is `slow_network_blocks_key_with_consumed_values.py`.

**Cost.** VE-57 remains for all frequent writes to one key, as in 0.4.0.
