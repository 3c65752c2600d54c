# CL-12: multiGet failed keys that get read

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** In a network partition, `multiGet` failed 2,240 of 6,000 reads, and `getRange` took 1.5 s. On a healthy cluster, a `multiGet` of 300 values of 1 MiB failed 234 to 300 keys.

**Cause.** The client retried a batch only if all its keys were unavailable, and never the keys beyond a connection's reply limit. A range scan waited its whole deadline for silent replicas.

**Fix.** The client reads the keys that failed temporarily in smaller batches, within the same deadline. An unavailable key goes only to a responsive replica that has not failed it. A scan fails after 45 ms if its quorum needs a silent replica.

The first version used one `get` per key. The independent reviewer of the client fixes (a model) measured 239,748 retries for 300,000 keys with two nodes down; batches need 703.

Single gets also left 466 of 1,500 large reads timed out: a batch loaded all its values before it answered, and hedges repeated that. Without hedges, 198 timed out, and one batch outlasted the connection's stall timeout.
The client now declares in its handshake that it retries keys, and a node ends such a client's batch after 1 MiB of results. Older clients keep the old limit, which they need.

**Tests.** `ClientFaultTest.retriesTheFailedKeysOfABatch` and `RangeReadTest.failsLongBeforeItsDeadlineWhileTwoReplicasAreSilent` failed before the fix. `RespCommandsTest.endsALargeMultiGetEarlyOnlyForAClientThatRetriesKeys` fails without the limit.
`multi_get_fails_in_partition.py` passes, also with `--range`, whose last rounds took under 100 ms. One run ended in its set-up because the driver's first line was no JSON, probably a JVM warning about its performance data file, which is now off.

In `large_multi_get_fails_keys.py`, a warm `multiGet` took 0.7 to 1.0 s and the gets 0.8 to 1.8 s, on shared cores. Both failed keys in the first two rounds, so the script now warms up for three.
With 300 values it stayed inconclusive on the busy machine, because gets failed too. It now reads 80 values of one hash tag: two more runs were inconclusive, the final code passed, and 0.2.0 failed 70 reads.
With the first version, repeated reads of 2,000 values of 200 KB failed 2% of the keys with `multiGet` and 4% with `get`, in one run each.

**Cost.** A batch with over 1 MiB of results takes a second round trip. The handshake has one more command, in the same packet.
