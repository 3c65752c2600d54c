# ME-9: Two nodes that change address together never rejoin

Status: fixed

**Found by.** The independent membership tester (a model).

**How it showed.** 386 of 1,000 keys stayed unreadable, and `node replace` was refused for both nodes.

**Cause.** The data loss check took each moved node for a missing one.

**Fix.** A move gives up no disk if the node's peers answer, no member is recovering from a disk loss, and the directory has every position that they know. `node replace NAME` then succeeds. Writes that two originals made unseen by all others cannot be ruled out.

**Tried.** The first version trusted a witness that had lost its own disk. The reviewer (a model) lost 200 of 200 writes that way.

**Tests.** `ClonedDiskTest.twoNodesThatMoveTogetherAreReplacedWithoutAcceptingDataLoss` failed before, and `outdatedCopyDoesNotDisplaceTheLastCopyOfAWrite` on the first version. `nodes_moved_together_never_rejoin.py` passes.

**Cost.** The command is required; see ME-4. One new cluster-wide query.
