# ST-53: A forced removal beside 0.3.0 raises a false `DATA_LOSS` on a node with skipped writes

Status: fixed

**Found by** the independent tester (a model) of the last fix of [ST-33](ST-33.md), which caused it.

**How it showed.** The only upgraded node of five had skipped log blocks, and the cluster became healthy. A later forced removal passed its data loss check, and raised `DATA_LOSS` for all 32 partitions in 2 of 2 runs. No key was lost.

**Cause.** Until the holders are bounded, each voter tracks a banned node's loss as if it were its own. `recordLostPartner` took that for a loss of the node's disk, although its partners had long been confirmed.

**Fix.** Invariant: a node records a lost partner only while it tracks a loss of its own disk. `LastCopyTracker` saves whether bans are the only cause, and any rollback or corruption clears that flag.
A voter thus reports what a node that is no voter reports, so no real loss goes unreported. The tracking of the ban and the data loss check are unchanged.

A forced removal before the partners are confirmed is a possible loss, and still raises `DATA_LOSS`. By reading, it can then also name the other voters.

**Tests.** Both cases of `SkippedWriteUnboundedHoldersTest.forcedRemovalRaisesNoLossOnceThePartnersAreConfirmed` fail without the fix. `forcedRemovalOfAnUnconfirmedPartnerRaisesALoss` passes with and without it.
`single_skip_raises_data_loss.py --0.3.0 --remove` passed (1 run).
