# ME-18: A replaced node takes its name back from its successor

Status: fixed

**Found by.** The independent operator tester (a model).

**How it showed.** The old process returned while its successor restarted. After one lost disk, reads missed 755 of 755 writes.

**Cause.** The ring recorded only an address, and an automatic move ran no data loss check.

**Fix.** Invariant: only an operator reverses an operator's replacement. The ring counts the replacements of each name, and a directory saves the count under which it was the member. An automatic move passes the data loss check. A metadata leader of 0.2.0 drops the counts and skips that check, which again lost 755 of 755 writes (`--mixed`). While a voter is older or down, the moving node therefore runs the check itself, and needs the operator if another process has had its name. A node that itself runs 0.2.0 under such a leader keeps that release's bug.

**Tests.** `SuccessorTest.replacedDirectoryDoesNotTakeItsNameBackWhileTheSuccessorIsDown` and `ClonedDiskTest.outdatedCopyDoesNotDisplaceTheLastCopyOfAWrite` failed before. `replaced_node_displaces_its_successor.py` passes, also with `--restart-only` and `--mixed`. `SuccessorTest.displacedDirectoryDoesNotTakeItsNameBackAmongOlderVoters` and `rolling_upgrade_at_new_addresses.py` pass, and the former fails without the moving node's own check.

**Cost.** An original that a clone has displaced needs `node replace --accept-data-loss` if the stopped clone may hold a last copy. The simulator needed that twice in 1,500 seeds of its clone profile. One new blob and one new field in the ring.
