# BK-78: After a loss, a sequence with a short TTL erases a restored marker, and the replaced value returns

Status: open

**Found by.** The independent tester of backups and links (a model), on real processes. Release 0.4.0 has it too, and the control passes.

**How it showed.** Sequence 5 had no TTL and was backed up. All disks of the source were rolled back, and sequence 11 had a TTL of 1 s. Another cluster restored both backups in order, and repeated the first restore after the grace period. All 100 keys showed sequence 5 again.
In a run with two opposite links, one restore of a chain into an empty cluster showed 4 of 3,000 replaced values. By reading, a `DATA_LOSS` gives the same states as the rollback.

**Cause.** `WriterCoverage.of` prunes a marker that a later position outlasts, and `Marker.outlasts` compares the cover bounds first. A restored marker has a low cover bound and a long or permanent bound.
A higher sequence that is imported without that marker has a higher cover bound and a short bound. It prunes the long marker and is then collected, so the key forgets both.

**Tried.**

| Attempt | Result |
|---|---|
| Pruning a marker only if a later one is at least as high in both bounds | Not kept. It fixed the unit test, but `KeyStateTest.mergeOfRestoredStatesIsCommutativeAssociativeAndIdempotent` failed. The models of restores, origins, floors and collection passed. |

`Marker.merge` selects one copy of a dot by the total order, so the pruning must use that order too. With (cover bound, bound), take two copies of sequence 5 with (10, 100) and (20, 30), and sequence 11 with (20, 50).
Merging the copies first leaves only sequence 11. Merging the last two first also leaves the copy with (10, 100). A unit test confirmed that the results differ.

By reading, a replica of 0.4.0 would also prune the marker that its peers keep, so their hashes would differ until the end of an upgrade. No simulator seeds, storage tests or mixed clusters were run.

**Not tried.** `Marker.merge` could take the maximum of each bound, or the pruning marker could inherit the higher bound. Either changes the merge, and needs a gate on the peer protocol.

**Tests.** `RestartedWriterTest.repeatedRestoreRevivesNoSequenceThatAnExpiredValueReplacedAfterRollback` and `short_ttl_erases_restored_marker.py` are expected to fail.
