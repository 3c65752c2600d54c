# What sorted runs cost, and why

This entry diagnoses the misses of [large-node.md](large-node.md). Unless stated, each figure is one run on a 32-core guest with a load average of 40 to 130, so counts are more reliable than times.

## CPU time

`StoreLoader` wrote 8 million JSON reports of 100,000 vehicles on JDK 25, on cores of its own, under async-profiler.

| Per report and copy | µs | Of that, Zstandard | Bytes allocated | Next largest part |
|---|---|---|---|---|
| Event loop | 3.3 | | 490 | |
| Flush and checkpoint | 5.0 | 2.4 | 1,428 | Copying values from their pages, 14% |
| Merges | 5.4 | 2.9 | 2,780 | Decoding and encoding states, 12% |

Three copies thus spend 31 µs on flushes and merges, and 16 µs of that in Zstandard. An overwrite alone costs about 35 µs, which is the target for a new key.

## Disk bytes

- **Fixed space.** With `disk-bytes --rate 10000 --ttl-seconds 90 --partitions 32`, a node had 335 MB of reserve file, 268 MB of log and spares, and 211 to 241 MB of runs for 900,000 live reports.
  The printed 720 bytes per report are mostly that fixed space, which is 2.4 bytes per report at 250 million. The benchmark now prints both parts.
- **A flush that falls behind.** Without its wait for the backlog, the loader left 18% of 2 million reports uncompressed, in 940 MB of log, because their pages exceeded the flush's memory. That is the probable cause of the [comparison's](comparison.md) 513 bytes.

## Restart

**Wrong guess: that the size matters.** With 20 million reports, a node was healthy after 13 to 17 s in four restarts, as with 118 million. It listened after 3.5 to 3.9 s, and in a traced restart all its copies counted after 5.3 s.
For the rest of the time it was `slow`, because its peers kept it cooled down while it fetched about 3,500 missed keys a second.

**Wrong guess: that the probe alone was at fault.** The probe did wait for the queue of repair's writes, which no client's write does, and no longer waits for it. Restarts still took 14, 17 and 26 s on shared cores.
In the last, most probes of the cold JVM took 10 to 90 ms, and a cool-down ends only after three in a row under about 12 ms.
