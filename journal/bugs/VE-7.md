# VE-7: A retry through a node that had just started revived an expired value

Status: redefined by the contract

**In 0.5.0.** Each acknowledged retry now gets its whole TTL, so a retry shows an expired value again by design. See [the merge rule](../merge-rule.md).

**Found by** the independent history and versions testers (models): 65 and 76 of 150 expired values returned after an identical retry.

**Cause.** Every restamp added 1 ms to the TTL, so that the new times would win against a copy with the refused ones. They then also won against the original request.
A starting node restamps every write that waited for its first clock sample, although no copy exists.

**Fix.** A restamp keeps the TTL. After a start or a detected suspension, the lag tracker already keeps a lagging copy from shortening it.

A pause of both host clocks still needed the 1 ms, because that node stored its own lagging copy before a peer refused the stamp. No order of copies solves both cases, since the lagging copy and an original both precede the new one.
The own copy now waits for a comparison of the clocks ([VE-16](VE-16.md)), so the lagging copy never exists, and the 1 ms is gone. Two lagging nodes are [VE-15](VE-15.md).

**Tests.** `ClusterMonotonicClockTest.retryThroughStartingNodeDoesNotReviveExpiredValue`, `retryWithRefusedStampDoesNotReviveExpiredValue` and `retryJustAfterHiddenPauseDoesNotReviveExpiredValue` failed without the fix.
`expiringWriteAfterSuspensionIsReadable` guards the other direction. `retry_through_restarted_node_revives_expired_value.py` passes.

**Cost.** See [VE-16](VE-16.md).
