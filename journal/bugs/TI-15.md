# TI-15: Repair exceeds its 8 MiB per source with large keys

Status: fixed

**Found by** an independent review of the promises (a model), from a changed sentence in the manual. It was not shown on real processes.

**Cause.** Three windows of 4, 3 and 1 MiB divide the limit, and each always admits one request. A key of 2 MiB in the smallest thus made 9 MiB. Release 0.2.0 has the same windows.

**Fix.** Invariant: the requests to one source total at most 8 MiB, apart from a key that is larger by itself. `UnacknowledgedBytes`, which measured that total, now enforces it.

**Tests.** `UnacknowledgedBytesTest.keyAboveItsWindowWaitsWhileTheOtherWindowsAreFull` measured 9 MiB without the limit. `oversized_key_is_never_repaired.py` still passes.
Of 2,000 new seeds, only 73100246 failed, as it does without this fix; see the [leads](../leads.md).

**Cost.** Recovery can wait behind another window's large key. That needs a key of several MiB in one request: from a source of 0.2.0, which sends keys whole, or with that much metadata.
