# VE-18: `repair verify` fails although no write is missing

Status: fixed

**Found by** the independent tester of the guards (a model), in 2 of 3 fuzz runs. Values and contexts were equal on all replicas.

**Cause.** Six more fuzz runs on 0.2.0 did not repeat it. A model of two replicas that collect at different moments showed the same symptom in 173 of 150,000 seeds with real contexts, and 430 with made-up ones.
A key's collection time omits the other versions of its last generated actor. A replica that had already collected the key's other entries therefore kept all those passed versions, and one that collected later kept one.
They lie below the watermark, so repair never compared them. That this was the cause in the tester's runs is inferred.

**Fix.** Invariant: the versions that a collection keeps do not depend on earlier collections. The stored collection time is unchanged. The model then failed in none of those seeds.

**The two old cases** of a lost restarted sequence were a late retry of a context, and a removed hint that a replay restores. Both merge an old marker after the restart. `CollectionModelTest` and `FloorModelTest` deliver
old writes and states at any time, and pass. `FloorModelTest` found the one remaining form, which [VE-3](VE-3.md) fixes.

**Tests.** `KeyStateTest.earlierCollectionDoesNotChangeWhichDeleteIsKept` and `FloorModelTest` failed without the fix.

**Cost.** None.
