# VE-54: A value lost its writer

Status: redefined by the contract

**In 0.5.0.** A restart is no longer preserved from an unacknowledged higher sequence whose period includes it. The mechanism that this file describes is deleted. See [the merge rule](../merge-rule.md).

**Found by** the simulation ([CK-1](CK-1.md)). The independent versions tester (a model) showed it on 0.4.0, without a disk fault.

**How it showed.** A fenced fallback returned with an unacknowledged sequence 100. The restarted sequence 1 then stayed beside sequence 101 in 50 of 50 keys.

**Cause.** `LateMarkers` preserved a value as a write without a writer, which no sequence replaces.

**Fix.** It [keeps the writer and the position](../restarted-sequences.md#a-preserved-value), once every member runs 0.4.1.
A value that 0.4.0 has preserved has only a hash of its writer and position, so only a context replaces it, unless the key [still has the original's marker](VE-67.md).

**Tests.** `LateMarkerTest.higherSequenceOfTheWriterReplacesThePreservedValue`, `CopyMergerTest`, and the former expected failure `WriteHorizonTest.unacknowledgedValueOfAnOldDiskKeepsItsWriter`.
`KeyOracle` now rejects every value without its writer. Without the fix, seed 800001019 of `RESTORED_WRITES` failed.

**Cost.** None.
