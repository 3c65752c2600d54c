# FE-29: A consumer kept a lost write if the node with its only copy had ceased to be a replica

Status: fixed

**Found by** an independent tester (a model), by reading the fix of [FE-19](FE-19.md). The simulator confirmed it. It was not run on real processes.

**How it showed.** Beside two full disks, a consumer got a write that one replica had. That replica lost its disk, and its partition then moved to an added node. The cursor resumed, although reads lacked the write.

**Cause.** A page asked only the present owners. It dropped the record of a sole copy if its node was still a member.

**Fix.** Invariant: that record ends only with an answer of its node. Before a page, `HistoryCheck.resolveFormerHolders` asks each former owner with such a record for its position. A silent one keeps the record, and the cursor can catch up meanwhile.

**Tried.** Skipping a cooled node saved its delay, but the first page after its return then missed the loss. It is now asked, and gets 60 ms.

**Test.** Both cases of `ChangeFeedTest.formerReplicaWithASoleCopyExpiresACursorOnlyIfItHasLostItsDisk` with a lost disk failed before. The two others check that the cursor resumes and drops the record.

**Cost.** One more round trip for such a cursor, and none for others. It also expires if that node loses its disk after the transfer, or becomes absent, before it has answered.
