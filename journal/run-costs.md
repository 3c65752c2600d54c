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

**Merges now copy encoded states.** In simultaneous runs with 1.4 million reports, they took 5.1 µs against 5.6, and allocated 1,526 bytes against 2,046. **The target is still missed**, and the saturated cost of real nodes was not measured again.
An uncompressed flush would save about 3 µs per copy, for 800 more bytes written and read (calculated). It was not tried, because the peak rate [follows the disk](cpu-per-write.md#the-peak-follows-the-disk).

## Disk bytes

- **Fixed space.** With `disk-bytes --rate 10000 --ttl-seconds 90 --partitions 32`, a node had 335 MB of reserve file, 268 MB of log and spares, and 211 to 241 MB of runs for 900,000 live reports.
  The printed 720 bytes per report are mostly that fixed space, which is 2.4 bytes per report at 250 million. The benchmark now prints both parts.
- **A flush that falls behind.** Without its wait for the backlog, the loader left 18% of 2 million reports uncompressed, in 940 MB of log, because their pages exceeded the flush's memory. That is the probable cause of the [comparison's](comparison.md) 513 bytes.

**A flush now loads the missing pages in passes**, each with runs of its own, and returns the borrowed pages after the first. It starts no further pass once the next generation has a quarter of the state cache, since a full cache refuses writes.
Two pairs of simultaneous runs wrote 1.3 million reports to a `tmpfs` with no wait for the backlog. Their values came from a pool of 30,011.

| | One pass | Passes |
|---|---|---|
| Reports left uncompressed | 32%; 44% | 0; 0 |
| Log, index and runs, MB | 1,135; 1,306 | 421; 423 |
| Spares, MB | 201; 134 | 738; 738, which is their limit |
| Flush and merges, µs per report | 8.7; 7.5 | 14.0; 13.5 |

Four earlier pairs could show no difference, because a wait for the checkpoint had been left in the loader by mistake. The comparison and the steady expiry were not run again.

## Range reads

Both replicas of a quorum read every value. **Now only the first does**, and the other lists metadata. If the merge has a value that has not arrived, the other is asked again, which costs a round trip. A hedged request always asks for values.
These are disk reads per range of 120 on all replicas, from `large-node --reports 20000000`. Each build had its own store.

| | First 100 ranges | Next 1,000 | 1,000 more |
|---|---|---|---|
| Before, two runs on shared cores | 52; 55 | 37.3; 36.5 | |
| After, shared cores | 26 | 17.2 | 12.6 |
| After, own cores | 20 | 13.6 | 11.4 |

The first ranges also load each run's directory, and slow ones are hedged. These stores were fully merged: a range of the newest reports also reads each flush that awaits its merge, which was not measured.
Copying compressed blocks in key merges would make a tag's blocks adjacent, and was not built. It writes each value once more, and frees values in larger steps.

**Expired keys.** A run's directory now has a mask of the value segments of each key block, in 8 bytes per block. A range read omits the entries of freed segments, and reads no block that has only those.
It still examines the expired keys of a segment that is not freed yet, of a run that the watermark has not passed, and outside runs. This has tests, and no timing.

## Restart

**Wrong guess: that the size matters.** With 20 million reports, a node was healthy after 13 to 17 s in four restarts, as with 118 million. It listened after 3.5 to 3.9 s, and in a traced restart all its copies counted after 5.3 s.
For the rest of the time it was `slow`, because its peers kept it cooled down while it fetched about 3,500 missed keys a second.

**Wrong guess: that the probe alone was at fault.** The probe did wait for the queue of repair's writes, which no client's write does, and no longer waits for it. Restarts still took 14, 17 and 26 s on shared cores.
In the last, most probes of the cold JVM took 10 to 90 ms, and a cool-down ends only after three in a row under about 12 ms.

With cores of their own, the nodes met the target of 10 s. No such run was made without the probe's change, so its own gain is unknown.

| Keys per node | Listening, s | Healthy, s |
|---|---|---|
| 20 million JSON reports | | 4.5; 4.8 |
| 250 million, with values of 1 byte | 4.3; 2.6 | 6.3; 5.3 |

Full reports did not fit the available disk, so the larger store had their keys and filters, but only 298 files of runs. It took 10,000 writes/s meanwhile; all were accepted, and promises 1, 2 and 5 held.
Both ran on `9559ace5`. The first attempt to load it failed after 51 million keys, when a write was refused at about 400,000 a second, probably because checkpoints fell behind.
