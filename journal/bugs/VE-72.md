# VE-72: A clock fault hides a value up to 4 s before its expiry

Status: documented limit

**Found by** an independent review of the documented limits (a model). 0.4.0 has it too.

**Cause.** Nodes compare their stamp clocks by round trips, so a lag below that tolerance is not recorded. A value that was stamped with it looks older than it is.

**Two histories.** Two isolated nodes acknowledge a write, and a hypervisor pauses both of their clocks for 0.9 s. The write precedes the pause in one history, and follows it in the other.
`LaggingStampTest.writeHasTheSameTimesBeforeAndAfterAShortHiddenPause` runs both: the stamp, the wall time and the recorded lag are the same.

**Tried and undone.** Reads counted 4 s less on the stamp clock. `valueLastsForItsTtlAndLeavesNothing` and `earlierJumpProlongsNoLaterWriteUnderCorrectClocks` then read expired values.
The delay applies to every value without any fault, so a TTL of 1 s would last 5 s.

**Not tried.** A delay only after a small jump of the clock. Message delays cause such jumps too, and a node that did not jump would have to learn of them.

**Test.** `LaggingStampTest.valueLastsForItsTtlAfterAShortHiddenPause` is expected to fail.

**Review of the documented limit.** A reviewer (a model) that did not write it compared `docs/time.md` with that of 0.4.0. **No promise was narrowed**: 0.4.0 has the same sentence on the 4 s, so the row stays among the limits.

**With [one cluster clock](../cluster-clock.md).** It is now the short case of [VE-15](VE-15.md).
