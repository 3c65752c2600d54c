# VE-55: Quorum reads hid a restarted writer while a replica was down

Status: fixed

**Found by** an audit of the documented limits. The independent versions tester (a model) showed it on 0.4.0. Release 0.3.0 showed these values.

**How it showed.** Fallbacks stored a restart just before the key forgot the higher sequence. It and its acknowledged successors stayed hidden for as long as a replica was down.

**Cause.** `EarlyRestarts` hid them until the watermark passed, so that no read would show a value that a late write then removes ([VE-9](VE-9.md)).

**Fix.** That class is deleted, and the [late write removes nothing](../restarted-sequences.md#showing-an-early-restart).

**Tests.** `OldWriteTest.hintedRestartIsReadableWhileAMemberIsDown` is restored, and `quorumReadReturnsNoRestartThatTheHigherSequenceCanStillReplace` passes unchanged.
`markerOfAReplacedSequenceKeepsARestartThatReadsShow` is new. The simulator no longer waits for the watermark before its final read. No seed was run with the hiding restored.

**Cost.** Repair looks up the local metadata of each fetched key once more. That was not measured.
During an upgrade, a coordinator of 0.4.0 still needs the flags ([VE-68](VE-68.md)).
