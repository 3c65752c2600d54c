# VE-21: Writes to other keys fill a key's metadata

Status: fixed

**Found by.** the independent history tester (a model).

**How it showed.** A key got short-lived values without a writer, while its coordinator wrote 16,500 other keys in between. Write 513 got `SIBLINGS`. So did a write with the context, 20 s later, although the key had no value.

**Cause.** `DotGenerator` evicts the key's counter, so each write has a new actor. No later write covers that actor's expired value.

**Fix.** A coordinator has one actor for all keys in each class of TTLs below 262 s, so its next write to a key covers that key's expired values, also after an eviction.
Each key keeps consecutive counters while it is cached. With a longer TTL and the default grace period, 64 siblings at a time cannot reach the limit on a healthy cluster.
One actor for every TTL was rejected by reasoning: each eviction leaves a gap until the TTL ends, and no floor reduces an actor in use.

**Tests.** `KeyStateTest.shortLivedValuesStaySmallBetweenWritesToOtherKeys` failed without the fix. `writerless_keys_exceed_counter_cache.py` passes.

**Cost.** Such a key has up to one more range for each coordinator. No format changes.
