# ME-73: The attempt at ME-71 hid a real loss of two copies

Status: fixed, by undoing its cause; no release had it

**Found by** the independent tester of the data-loss guards (a model), on real processes.

**How it showed.** Two cut-off nodes acknowledged writes. One started from an earlier copy of its directory, and the other empty. The first node's own disk then booted on another machine, reported its position, and was destroyed before it delivered the writes.
There was no `DATA_LOSS`. 0.4.0 and the parent of 90415ddb reported it.

**Cause.** The rule of [ME-71](ME-71.md) took that disk for a later clone, because its incarnation was later than that of the running process. Its writes were older.

**Fix.** The rule is removed.

**Test.** `late_disk_raises_no_data_loss.py` failed with the rule.

**Cost.** ME-71's false report is open again.
