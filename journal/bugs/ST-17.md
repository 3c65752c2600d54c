# ST-17: Adding nodes to a full cluster frees nothing

Status: fixed

**Found by.** The independent tester of the operator's tools (a model).

**How it showed.** 120 s after the last transfer, four full nodes still held all 60,126 keys that they had given away.

**Cause.** Full nodes lack a few of each other's writes, and refuse to fetch them. One such key failed its whole offer and ended the scan, so no hint was deleted and no owner got space.

**Fix.** Once an owner has refused offers for 5 s, a second scan looks up which hints all owners hold, and offers only those. A hint is still deleted only after every owner has confirmed it as durable.

**Tests.** `HandoffTest.deletesHintsThatAllOwnersHoldWhileOneRefusesTheOthers` fails with the scan disabled. `added_nodes_do_not_free_full_cluster.py` passes: no hint remained, and 3,000 new writes got `OK`. A minute later the old nodes had 118 to 128 of 800 MiB free, for about 480 MiB of live values, and status still showed `DISK_FULL`. That is as documented: the code is raised below 1 GiB of free space.

**Cost.** While an owner refuses offers, each hinted partition is scanned again 30 s after its last scan.
