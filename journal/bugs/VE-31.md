# VE-31: Reads of a key with many markers stalled other keys

Status: fixed

**Found by** the independent history tester (a model), as a bug of the fix of [VE-10](VE-10.md). One pipeline of 1,000 writes with a writer and a context, to a key with 9,000 markers, delayed other keys' writes by up to 3.6 s.

**Cause.** Each sequence check decodes and merges the whole state, and the metadata budget covers only writes.

**Fix.** `LargeStateReads` runs every client read of a key with over 1,024 entries as a background task of the event loop, with at most 64 pending. That covers checks and `KV.GET` alike.
A token bucket was rejected by reasoning: it would fail the reads of one sequential client.

**Tests.** `LargeStateReadsTest` failed without the fix for a cached key. `key_with_many_markers_stalls_cluster.py` passed its one run, at a load average of 110.
The slowest other writes took 0.38, 0.37 and 1.54 s in its three pipelines of writes.

**Cost.** Reads of such a key queue behind background work, and a burst of them gets errors. Range reads are not deferred.
