# ST-27: States over 256 KiB can exceed the state cache

Status: fixed

**Found by.** The independent history tester (a model), by reading.

**How it showed.** In a unit test, a cache of 1 MiB held 39 states of 300 KB. It was not shown on real processes, which would need hundreds of keys with thousands of writers each.

**Cause.** Such a state needs a chunk of its own. Eviction stopped at the first free chunk of the usual size, which that state cannot use, so the cache could grow until direct memory ran out.

**Fix.** For such a state, a full cache releases its free chunks and goes on evicting.

**Tests.** `StateCacheTest.entriesOverOneChunkStayWithinTheCapacity` failed before the fix.

**Cost.** Large states now evict others.
