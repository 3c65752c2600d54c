# BK-78: After a loss, a sequence with a short TTL erases a restored marker, and the replaced value returns

Status: fixed by [the plain merge](../restore-as-merge.md)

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

Taking the maximum of each bound in `Marker.merge`, or letting the pruning marker inherit the higher bound, would change the merge too.

**Fix.** The merge is unchanged. Invariant: an import prunes no marker by a copied successor with a lower bound.
`CoverExtensions.retainLongerMarkers` gives the lower marker its successor's cover bound, whichever of the two is imported. The successor already covers all that it then covers, and one export of both gives the same state, which 0.4.0 also keeps.

**What remains.**

- The successor is a write of the target's own clients, and the backup is the target's own. That marker's cover bound is in the future. By reasoning, an export would keep the raised bound, and after a second loss remove restarts for a whole TTL, so this case is left out.
- By reading, the first part of a key above 2 MiB carries only its own markers, and still prunes the lower one.
- By reading, repair prunes it if no replica had one of the markers when it imported the other.

**Cost.** Such a key keeps both markers, as it would without the loss. No format changes.

**Tests.** In `RestartedWriterTest`, all six cases of `repeatedRestoreRevivesNoSequenceThatAnExpiredValueReplacedAfterRollback` and `replicasRememberEachReplacedSequenceWithoutTtl` failed before. `markerThatIsRetainedAfterRollbackCoversNoLaterRestart` guards restarts and opposite links.
`short_ttl_erases_restored_marker.py` passes. `repeatedRestoreRevivesNoSequenceThatAClientOfTheTargetReplacedAfterRollback` is expected to fail.
