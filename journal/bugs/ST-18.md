# ST-18: A replay drops the intact writes after a corrupt frame of the same commit

Status: fixed

**Found by.** The independent storage tester (a model). It was noted by reading, beside ST-2.

**How it showed.** With one byte of 20 of 1,000 recent values corrupt and the other disk destroyed, 0.2.0 lost 196 of the 980 intact values. A corrupt commit header lost the whole commit.

**Cause.** `SegmentReader` continued at the next commit header after an invalid frame.

**Fix.** Invariant: a replay applies every write whose own frames are intact. After damage, the reader searches byte by byte for the next valid frame. A checksum includes its address, so no value can pass for a frame.
A version whose value lies in the damage is dropped from its delta, and a watermark record after damage is ignored.

The first plan was to salvage only once a later commit proved the damaged one durable. That would still have lost the writes of an acknowledged last commit, and a torn commit's prefix was already replayed, so both cases now share one rule.
The cleaner makes the same search, or a salvaged value of a torn commit would later have looked like damage.

A search ends after 2 MiB without a frame beyond the known end of a commit, or after 1 GiB of checksums, which takes a value made of frame headers.

**Tests.** `CorruptionTest.replaysIntactWritesAfterCorruptValueOfTheSameCommit`, `replaysWritesAroundZeroedBlockAndReportsLoss` and `keepsIntactWritesOfLastCommitAndCleansThemWithoutReportingDamage` failed without the fix, the last also without the cleaner's part.
`SegmentReaderTest` now requires every undamaged frame of a fuzzed segment. `corrupt_frame_drops_rest_of_commit.py` reads 980 of 980.
An independent tester's (a model) random run with torn and damaged log tails passed once, with 295,000 writes.

**Cost.** A start searches up to 2 MiB after the last commit of each replayed segment. It was not timed.
