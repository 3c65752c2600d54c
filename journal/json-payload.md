# JSON values that can be verified

## Problem

`weir bench` wrote only random bytes, so it could not judge a compressing store. Its checker stores 8 bytes per write and verifies a value by
computing it again, so a value must be a pure function of its key and write index. The generator must also stay cheap.

## Options

| Option | Result |
|---|---|
| A simulation per vehicle: random walks, formatted with `StringBuilder` and `BigDecimal` | Built first, for the compression study. A report depends on all earlier ones, so a duplicate or a read cannot compute it again. About 160 bytes of fields per vehicle. |
| That simulation, with a checksum in each report | Not built. Duplicates would need stored values, and the state remains. |
| A pool of prepared reports, with a changed identifier | Not built. Repeated bytes would flatter a compressor. |
| **Functions of the vehicle and of time** | Chosen. Constants come from the vehicle's seed, drifting values interpolate between hashed points, and noise comes from the write. |

A report's time is its write index, scaled so that each vehicle reports every 10 s on average. The content therefore does not depend on the rate of a run.

## Measured

Bytes per report in blocks of 30 reports, with zstd at level 1. Both generators have the same fields, and a mean size of 1,000 bytes.

| Reports per vehicle in a block | Simulation | Chosen |
|---|---|---|
| 1 | 255 | 255 |
| 3 | 198 | 199 |
| 6 | 181 | 182 |
| 30 | 165 | 167 |

A report takes 1.3 to 1.5 µs of thread CPU time, against 1.9 to 2.3 for the simulation and 0.24 to 0.33 for random bytes (four passes, JDK 25, a busy
machine). At the fleet's rate of 20,000 writes/s per generator, that is 3% of a core.

## Limits

The reports are synthetic, and were compared with no real fleet's. Under `--distribution zipf`, a hot vehicle's reports are closer in time, and so more alike.
