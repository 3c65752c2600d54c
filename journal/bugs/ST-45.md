# ST-45: A full node never applies the deletes that it missed

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** One node of three filled up, and missed 30,000 new keys. The 415 MiB that filled it were deleted while it restarted. 90 s later it still held 1,992 of 2,720 sampled keys, and stayed full.

**Cause.** A pull lists the oldest differences first, and failed at the first refused value. Each retry began at the same page.

**Fix.** A delete comes with its listing. After a refusal on a low disk, `PagePuller` lists the remaining pages without values, applies what needs none, and only then fails. `RefusedListings` allows that for a fifth of the time per partition and source, and at most every 10 s.
The first version also did so on a transfer target, whose listing then passed for progress. `ThrottledTransferTest` caught that, and only replicas continue now.

**Test.** `ExchangeTest.fullReplicaAppliesTheDeletesThatFollowRefusedValues` failed without the fix. The script is `full_node_never_applies_missed_deletes.py`.

**Cost.** A node that stays full lists the metadata of its backlog again and again, under its sources' schedulers.
