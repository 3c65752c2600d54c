# VE-7: A retry through a node that had just started revived an expired value

Status: partly fixed

**Found by** the independent history and versions testers (models): 65 and 76 of 150 expired values returned after an identical retry.

**Cause.** Every restamp added 1 ms to the TTL, so that the new times would win against a copy with the refused ones. They then also won against the original request.
A starting node restamps every write that waited for its first clock sample, although no copy exists.

**Fix.** A restamp keeps the TTL. After a start or a detected suspension, the lag tracker already keeps a lagging copy from shortening it.

**What remains.** A pause that stops both of a host's clocks leaves no record of the lag, and that node stores its own copy before a peer refuses the stamp. There the 1 ms is still added:
if a copy may exist, the clock counted as confirmed, and it has jumped by over 2 s. Without it, an `OK` write could expire at once (`StampClockTest.expiringWriteAfterSuspensionIsReadable`).
No order of copies solves both cases, because the lagging copy and an original both precede the new one. Answering `UNAVAILABLE` only moves the loss to the client's retry.

**Tests.** `StampClockTest.retryThroughStartingNodeDoesNotReviveExpiredValue` and `retryWithRefusedStampDoesNotReviveExpiredValue` failed without the fix.
`retryJustAfterHiddenPauseDoesNotReviveExpiredValue` is expected to fail. `retry_through_restarted_node_revives_expired_value.py` passes.

**Cost.** None.
