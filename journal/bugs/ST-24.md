# ST-24: The first reads of a key over 8 MiB fail on a healthy cluster

Status: fixed

**Found by.** The independent client tester (a model).

**How it showed.** 13 of 20 first and second reads of a 9 MiB key got `UNAVAILABLE` on an idle cluster, and again after 2 idle minutes. 0.2.0 passes.

**Cause.** The memory fixes caused it. A large reply uses a peer connection that is dialled on demand. The queue for that dial was on the heap and under no shared limit, so it had been made to drop frames over 8 MiB, and a test asserted the drop.

**Fix.** That queue is now in direct memory, and counts towards the same limit as the connections' output. It takes whatever a connection would take.

**Tests.** `PeerNetworkTest.countsAndDeliversALargeFrameThatWaitsForTheDial` replaces that test, and failed before the fix. `first_read_of_large_key_fails.py` passes.

**Cost.** None.
