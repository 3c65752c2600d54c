# BK-26: A restore revives the lower sequence of a writer that moved between clusters

Status: fixed, with a documented limit

**In 0.4.0.** [Origins](../origins.md) replace the rules below. A marker records its wall expiry time, and the expected failure passes in `RestoreRuleTest`. A marker whose value an earlier release deleted has no such time, so the two histories under "What remains" stay equal for it. Weir keeps the lower sequence, now in both directions of the restore.

## Up to 0.3.0

**Found by.** `RestoreModelTest.writerWithRisingSequenceMovesBetweenClusters`, a new property.

**How it showed.** The standby had had an outage of all nodes. Sequence 2 reached only the primary, and sequence 3, with a TTL, only the standby, where a context deleted it. After both restores, 50 of 50 keys showed sequence 2 in both clusters.

**Cause.** The fixes of [BK-14](BK-14.md) took a lower sequence for a restart if its stamp was above the marker's. The two came from different stamp clocks.

**Fix.** Invariant: a restart needs evidence that its cluster had the marker and could forget it.

- A restored version is lifted above a marker only if a cluster that held the version had supplied that marker, or the marker has passed. Markers without a version get an origin dot for that.
- A backup's marker is omitted only if the lower version's stamp is above the marker's original bound, or wall times do not put the marker last. No restore lowers a bound, so every restart passes that test. A bound dot keeps the original bound through restores.

**Tried.** An origin dot for the highest marker alone lost values at seeds 5,001,835 and 5,002,738, and one that did not last as long as its marker at seeds 989 and 20,014,765 (`originDotLastsAsLongAsItsProlongedMarker`).
The first version used an imported marker's timestamp for its bound. The independent tester of the backup fixes (a model) then showed the bug through a third cluster, which 0.2.0 passes. The bound dot fixed that.

**What remains.** If the clocks differ by more than the TTL plus the grace period, the lower sequence still stays in a failback, until its own TTL ends. The property's TTL therefore exceeds that difference; with 200 s it failed.
0.2.0 applied every marker, and so destroyed restarted sequences, which is worse.
No rule over today's backups can fix it. In `sequenceThatRestartedDuringOutageOfStandbyStays`, the outage follows the marker instead of preceding it. The stamps and wall times are the same, and the lower sequence must stay.

**Tried: the end of the last outage.** In the model, the restore was given that stamp, and dated the source's own later markers by it. With a TTL of 200 s, 177 of 3,000 histories failed instead of 221.
It dates no imported marker and none from before the last outage. If the record misses an outage, the test above loses its value. It was dropped.

**Seeds 30,005,347 and 30,027,782.** The TTL was longer there. A marker counted as older than the lower sequence if all the backup's versions were, but the write that had deleted its value was collected.
That rule now also needs the lower sequence's wall time to be above the marker's original bound, since no stamp clock leads wall time.
`RestoreModelTest.movedWriterKeepsLowerSequenceReplaced` and `RestoredStateTest.deletedSequenceReplacesLowerOneAfterItsTombstoneIsCollected` failed before.

**Tests.** In `RestoredStateTest`, `deletedSequenceReplacesLowerOneOfClusterThatIsAhead` and `deletedSequenceOfClusterThatIsBehindPassesThroughAThirdCluster` failed before, as did `restore_misorders_sequences_after_outage.py` and `chain_keeps_lower_sequence_after_outage.py`.
`deletedSequenceReplacesLowerOneOfClusterThatIsAheadByMoreThanItsTtl` is the expected failure.

**Cost.** In another cluster, each finite marker has up to two more, of about 30 bytes, until it is forgotten. They count towards the limit of 16,384.
