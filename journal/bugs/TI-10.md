# TI-10: Stuck or growing tasks show a false rate and time left

Status: fixed

**Found by.** The independent dashboard tester (a model).

**How it showed.** A catch-up without progress showed "439 keys/s, 6 s" for a minute. Another counted down from 91 to 42 s while its keys left rose.

**Cause.** `ProgressMeter` dropped old samples only on progress, and ignored new work.

**Fix.** Work without progress for 5 of its usual sample intervals has no rate and no estimate, and the estimate uses the net rate. Growth is measured over the newer half of the samples: over all of them,
the discovery of the backlog at the start counted as growth, which `ProgressTest` caught.

The tester's cosmetic notes are unchanged: a paused serving node gives no warning for 11.5 s if a check already fails, and a time is clipped at a width of 390 px.

**Tests.** Both cases of `ProgressMeterTest` failed before the fix. The browser was not tried again.

**Cost.** None.
