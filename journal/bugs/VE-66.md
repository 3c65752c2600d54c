# VE-66: A slow network made a key with expiring values refuse most writes

Status: fixed

**Found by** an independent tester (a model). It came with the fix of [VE-57](VE-57.md), and 0.4.0 does not have it.

**How it showed.** One key got 20 writes a second with a TTL of 2 s and no `WRITER`, while each peer packet took 140 ms. 304 of 800 got `SIBLINGS`, and the refusals lasted for 11 minutes after the delay.

**Cause.** Each write waited too long for its witnesses, and took an actor of its own. No later write covers such a value once it has expired, so each kept two metadata entries for its TTL plus the grace period.

**Fix.** With a TTL of up to 262 s, a coordinator gives a key at most 8 such actors in that period. Its other writes wait for their witnesses, as in 0.4.0. The limit now applies to all writes ([VE-73](VE-73.md)).

| Option (reasoned) | Why not |
|---|---|
| Wait for half of the timeout | The same refusals start at a round trip of about 400 ms. |
| Cover the expired actors in the next write | Each still keeps its range, so the limit is reached in twice the time. |
| One actor whose counter is the stamp and a hash of the request | Without witnesses, a process from a later memory snapshot could cover a live value of an earlier one. |

**Tests.** `SlowDotQuorumTest.streamOfExpiringValuesToOneKeyStaysBelowTheMetadataLimitOnASlowNetwork` failed without the fix. The script is `slow_network_blocks_key_with_expiring_values.py`.

**Cost.** VE-57 remains for frequent short-lived writes to one key.
