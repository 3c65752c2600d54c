# ME-43: A reboot after a complete exclusion blocks reads

Status: fixed

**Found by** the independent membership tester (a model).

**How it showed.** A voter died, and another rebooted when `weir ring` showed `exclusion_complete`, as the runbook allows. Half of the keys stayed unreadable.

**Cause.** The exclusion took 7 s, and the voter's replacement 20 s. The rebooted node could not commit its claim.

**Fix.** Invariant: an exclusion completes only while the log has a majority after one more failure. A failing voter without such a spare is replaced at once.

**Tests.** `WorkingNodeTest.voterMayRebootOnceTheExclusionOfAnotherIsComplete`, and `reboot_after_complete_exclusion_blocks_reads.py`.

**Cost.** In a cluster of 4, a voter moves after an outage of 5 s. With 2 of 5 nodes down, no exclusion completes. One that completed before a further failure stays complete.
