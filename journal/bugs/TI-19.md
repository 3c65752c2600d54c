# TI-19: Plain RESP clients miss promise 4 in the promise check, which 0.4.0 passes

Status: fixed

**Found by** `tools/promise-check/check.py --scenario triple-fault`, with 5 local nodes and 1,000 writes/s. Its other promises passed in every run, and so did the scenario `faults`.

**How it showed.** The runs are in order. The first ran beside two reproducers, and the second and third beside a tester on other cores. Figures are write p99 in ms.

| Build | Checker | RESP, baseline | RESP, fault | Java, baseline | Java, fault |
|---|---|---|---|---|---|
| 02fac4d5 | Its own | 45.5 | **59.4** | 11.3 | 19.1 |
| 02fac4d5 | Its own | 45.4 | **51.9** | 10.3 | 18.1 |
| 0.4.0 | Its own | 29.6 | 22.3 | 9.3 | 15.2 |
| 02fac4d5 | Its own | 49.2 | **56.1** | 10.2 | 18.2 |
| 02fac4d5 | That of 0.4.0 | 47.4 | **58.2** | 9.5 | 19.9 |

Two runs before 0.4.0 had 20 and 26 ms for RESP in the fault. So it is a regression of 0.4.1, and it shows without a fault too.

**Cause.** The coordinator merged all keys of a feed page in one task of its event loop. The check's keys have many writers and siblings, and `CopyMerger` needs more merges for each than 0.4.0 did.
A profile gave 23 ms of CPU time for that task, with the C1 compiler of `--small`. A RESP client's write waits for its one coordinator; the Java client needs any two replicas, and so hid it.

**Fix.** Invariant: a write waits for the merge of at most 512 entries beyond each key's single write, or for one key. `PageTasks` runs the rest of a page as background work, and fails the page at its deadline.
A page of keys with one write each still takes one task. `ReplacedOriginals.preserveMarkers`, half of `CopyMerger`'s time, now first checks that a higher marker exists.

**Attempts.** The figures are the RESP write p99 in ms over 20 s of the check's workload without a fault, with one consumer. The host was shared, at a load average of 30 to 50, and the runs had `nice -10`.

| Build | p99 | 0.4.0, alternately | Feed pages in 32 s |
|---|---|---|---|
| Before | 53.8, 57.3 | 30.5, 34.0 | 227, 230 (0.4.0: 277 to 303) |
| Before, without the consumer | 33.5, 49.3 | 22.3, 27.3 | |
| Tasks of 4,096 entries, one after each read of the sockets | 55.3, 61.7 | 35.7 | 220, 211 |
| Background tasks of 512 entries | 37.6, 38.9 | 35.0 | 183, 176 |
| With the earlier check in `preserveMarkers` | 29.7, 27.1 | 33.9, 38.5 | 206, 206 |

- The first guess, a delayed TCP acknowledgement, was wrong.
- On 6 pinned cores both builds had 66 to 76 ms, which hid the difference.
- 4,096 entries came from a wrong estimate of 0.5 µs for each: the first task still took 8 to 16 ms.
- With only the background tasks, the whole check had 45.7 and 50.5 ms in the fault on that host, and 0.4.0 had 51.1 ms.

The first version queued all tasks of a page at once, ahead of repair's next step. The independent tester of the feed fixes (a model) found that four consumers then delayed a replaced disk's catch-up from 4 s to 21 and 30 s.
A page now queues one task at a time. That tester's script took 5.6 and 4.3 s with it, against 5.4 s before the fix and over 12 s with the first version, at a load average of 140.
`ChangeFeedTest.repairDoesNotWaitForTheMergeOfAPageOfWideKeys` failed with the first version.

The next tester (a model) found that eight consumers of keys with 720 writers then got no page at all, at a load average of 150: their pages advanced in turn, and all missed the deadline at the minimum of 32 keys.
That failure now halves the page down to one key, which needs no background task. `pagesOfWideKeysShrinkUntilTheyPassStarvedBackgroundWork` failed without that. The tester's `concurrent_consumers_starve_on_wide_keys.py` passed once with it, on a less busy host.
That tester also measured that 0.4.0 delivers 6 times as many such pages as 0.4.1 did before any of these changes.

On an idle host, the whole check passed on 7856aa9e with a RESP p99 of 25.0 ms before the fault and 29.1 ms in it. 0.4.0 had 33.8 and 22.3 ms (1 run each).
At a load average of 56, beside two rolling upgrades, 6b4fc41d failed with 62.8 ms, so the check needs idle cores.

**Tests.** `ChangeFeedTest.writeDoesNotWaitForTheMergeOfAPageOfWideKeys` and `pageOfWideKeysFailsAtItsDeadlineIfBackgroundWorkStarves` failed with an unlimited task size. `resp_pipelines_miss_latency_limit.py` runs the whole check.

**Cost.** A page of such keys takes longer: a consumer that pauses 50 ms between pages gets 10% fewer than before, and 30% fewer than on 0.4.0. It gets `UNAVAILABLE` from a node whose background work is over a timeout behind.
Under saturating writes, the first version delivered 125 and 384 entries of keys with 60 siblings, against 821 and 909 before the fix (1 run each).
