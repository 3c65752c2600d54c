# FE-2: A `START` consumer loses acknowledged values in a crash

Status: fixed

The independent feed tester (a model) found it on real processes. After all nodes were killed, a consumer had `caught_up`, lacked 100 of 200 keys, and had undone values for the others.

**Cause.** Log pages waited until their states were durable. The initial scan was a plain `KV.SCAN`, which does not.

**Fix.** The scan only lists keys, the deleted ones too (`KeyListing`). `PageReads` reads the keys of both kinds of page, so both follow one set of rules. The point read of an oversized key now only supplies the values of the durable state.
Batch reads also merge all three replicas where those count only together, as scans did.

**Tried.** Listing with `range.list` needed no new message, but its decoder took the stamp trailer for a tag key, which the second random seed showed. The first version of the test passed without the fix, because slow syncs also slow the simulator's reads.

**Tests.** `ChangeFeedTest.startSkipsNoKeyWhoseDeleteACrashUndoes` failed without the fix. `start_consumer_loses_keys_after_crash.py` passes. `FullReplicaReadTest.feedMergesAllThreeReplicas` keeps what scans could do.
One run of the script at a load of 220 reported 12 differing keys. It took an error reply of `KV.GET` for a value, which probably explains them, and is now inconclusive in that case.
The simulator's store gave values to every batch read, so no seed had run the second read or the oversized path. It now withholds them as the real store does.

**Cost.** Each page of the scan takes a further round trip, to all three replicas, and reads deleted keys too. Pages are four times as large, though. On a busy host, two alternating scans of 50,000 values of 1 KB took 11.6 and 8.8 s on 0.4.0, and 9.5 and 6.8 s now. Message 126 needs protocol 7, before which the listing loads values. It caused [FE-18](FE-18.md).
