# TI-14: Keys with many writers delay catch-up

Status: fixed

**Found by.** The independent history tester (a model).

**How it showed.** A node was down for 100 s while 400 writers deleted 40 keys, with a checkpoint every 200 ms. After 60 s it still lacked 129 of 786 other keys, and had listed 71,404 states. Release 0.2.0 took 16 s.
With the default settings, a 7-minute outage showed the same.

**Cause.** Each checkpoint lists a changed key in the time index again, and a scan removed repetitions only within one page. The fix of [ST-23](ST-23.md) ends a page after about three such keys, so this was its regression.

**Fix.** After a page that was cut short, the next one omits the keys that the same period lists earlier. Those rows do not change, and earlier pages have returned their keys.
The tester suggested returning a key only for its latest period. That was rejected by reasoning: a version that arrives or is replaced during the scan would make it miss the key. The same holds for the earliest period.

**Tests.** `MetadataLimitTest.scanByTimeDoesNotRepeatKeysForEachCheckpoint` failed before the fix. `wide_keys_delay_catch_up.py` converged in 6 s, with 7,341 states listed, and in 37 s with `--default-settings`.

**Cost.** A page after a cut reads the earlier rows of its period again. A key is still listed once for each period of 16 s in which it has a version.
