# VE-45: Corrected clocks leave a lagging value hidden

Status: fixed

**Found by** the simulation, with seed 50002285 of 12269974. It is a regression of a fix of [VE-20](VE-20.md), and was never released.

**How it showed.** A lagging pair acknowledged a value with a TTL of 13 s, and two other nodes measured an outage under fast clocks. After 8 s, with all clocks correct, the value was hidden. It was not freed.

**Cause.** A backward step keeps expired what had expired on both clocks. That rule ignored the lag, so the pair's jump counted as the value's age, and the wrong measurement outlasted the correction.

**Fix.** The rule subtracts the lag, as every other comparison of a read does.

**Tests.** `LaggingStampTest.laggingValueReturnsWhenClocksThatWereFastAtARebootAreCorrected` failed without the fix. The seed passes on 12269974 with this change alone. It was not shown on real processes.

**Cost.** None
