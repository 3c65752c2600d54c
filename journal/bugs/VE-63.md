# VE-63: A retry during a partition brought back a value that its writer had deleted

Status: partly fixed

**Found by** the independent versions tester (a model). It came with the fix of [VE-55](VE-55.md).

**How it showed.** Sequences 4 and 5 got `OK` on one side of a partition. The other side took sequence 6 with a TTL, and a retry of sequence 4 after that period. Afterwards 100 of 100 keys showed sequence 4.

**Cause.** `LateMarkers` took marker 5 for late, because the ended sequence 6 had replaced it, and preserved the retry. That rule is meant for a marker that no quorum read could see.

**Fix.** The rule applies only to a marker that a fallback delivers. A restart that got `OK` does not need it, because the watermark has then passed the marker.

**What remains.** The right condition is whether two replicas hold the marker, and the source's role only approximates it.

- A fallback can deliver a write that also got `OK`, before repair does. The retry is then still preserved.
- A marker that only one replica holds now removes a restart that got `HINTED`, although a quorum read of the two others may have shown it. That includes a hint which reaches a replica without the restart first.

A complete fix asks the other replicas before it preserves. Deleting the rule would reopen [VE-9](VE-9.md) for every hint.

**Tests.** `CopyMergerTest.retryAfterAnEndedSequenceStaysReplacedByTheMarkerOfAnotherReplica` failed without the fix. The script is `retry_in_partition_revives_deleted_value.py`. `CopyMergerTest` has an expected failure for each remaining case.

**Cost.** The second remaining case is new. It was accepted because the write that wins has the higher sequence, and the other one never got `OK`.
