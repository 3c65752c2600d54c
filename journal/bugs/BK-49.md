# BK-49: After a clock lag, a backup never passes a large key

Status: fixed

**Found by.** The lead developer (a model), while generating the archives of 0.4.0. The generator's backup failed twice at the same partition. The first guess, an overloaded host, was wrong.

**How it showed.** Two nodes had rebooted and acknowledged a write before they reached the others. From then on, `weir backup` made no progress on a key whose siblings exceed one page, and the nodes logged `dropped a corrupt frame ... message id=244`. A standby link reads such a key in the same way.

**Cause.** The reply to `backup.read_part` ends with an optional flag, which the decoder read if any byte remained. Once a clock has lagged, every frame ends with a stamp trailer, so the decoder took the trailer's first byte.
A range request from a node of 0.3.0, which has no tag, had the same mistake. No other peer message has an optional suffix. The simulator fails at a malformed frame, but no seed read a part after a lag.

**Fix.** Invariant: a trailer starts with a zero byte, the highest of a stamp, and a suffix never does. Both decoders use `FrameTrailer.hasSuffix`. The bytes on the wire are unchanged.

**Tests.** `LaggingStampTest.backupReadsAPartOfAKeyAfterALag` and `RangeProtocolTest.requestEndsBeforeTheTrailerOfItsFrame` failed before. `backup_of_large_key_hangs_after_clock_lag.py` fails on 0.4.0, and passes now.

**Cost.** None.

**With [one cluster clock](../cluster-clock.md).** The trailer is gone.
