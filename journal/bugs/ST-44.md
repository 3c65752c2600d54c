# ST-44: Low disks store new writes, but never the acknowledged ones that they missed

Status: fixed

**Found by** an independent tester (a model), who looked for the cause of the missing key in [ST-32](ST-32.md).

**How it showed.** Two replicas with between one and two reserves free were paused for 6 s. 75 s later neither had any of 100 `HINTED` writes, and quorum reads lacked up to 36. Both stored 2,000 new writes.

**Cause.** Handoff and repair stopped at two reserves, and clients at one. The lower floor for catching up applied only to a copy that did not count for reads, and a paused node keeps counting.

**Fix.** Invariant: a replica stores an acknowledged write for as long as it stores a new one. Its repairs now always have the floor for catching up. Restores and links share that write path, so they check for a low disk themselves, and still leave clients their room.

**Test.** `ExchangeTest.replicaWithLowDiskReceivesTheWritesThatItMissed` failed without the fix. The simulated disk had no state between ample and full, and now has both floors. The script is `low_disks_never_show_hinted_writes.py`.
The symptom is that of ST-32's run, which had low disks too. That run's copies were not saved, so the same cause is not proven.

`low_disks_and_exhausted_heaps_keep_writes.py` tries that run's conditions on 6 processes, with pauses and kills, and logs the reply and every copy of a missing key. It did not reproduce the symptom on this release.
With heaps of 26 MiB, the logs had 3 `OutOfMemoryError` lines, and quorum reads showed all 35,828 acknowledged keys, 183 of them `HINTED`, within 20 s of the last restart (1 run).
A first run with 40 MiB exhausted no heap, and ended before its reads.

**Cost.** A replica with a backlog and a low disk refuses clients' values sooner.
