# The reproducers in CI

## Problem

`tools/reproducers` had 304 cases that CI never ran. Nine classes and scripts each had their own code to start a node. CI may take 25 minutes on 32 cores, of which the other checks use 8.5, and a false failure blocks every change.

## Options

| Option | Outcome |
|---|---|
| One `Cluster` class starts and queries all nodes | Chosen. It removed 635 lines. |
| Run every case | Rejected. The 165 chosen at first took 9,850 s in sum and 8,700 s of CPU time. A heap or disk case takes up to 760 s of CPU time, and latency limits depend on the host. |
| Repeat a failed case | Rejected, because that hides races. Only a case whose precondition failed starts again, at most twice. |
| A higher priority by `nice` | No effect. With autogroups, the kernel divides CPU time by session first, and the whole suite was one session. |
| One session per case | Chosen. See the runs. |
| Two pinned cores per case | Not tried. Sessions give a case as much, and let it use idle cores. |
| Data on a tmpfs | Chosen, and not measured alone. |

## Runs

All ran beside other work, at load averages of 40 to 180 on 32 cores. A case that reached a `fail` on the busy host, or counts errors during a fault, is in the group `timing`.

| Cases | Result |
|---|---|
| 188 candidates, 16 at once in one session | 163 as expected. The failures were timeouts and refusals, the [limit of `SIBLINGS`](bugs/VE-5.md), and one outdated script. |
| 165, 10 at once in one session | Stopped after 12 minutes with many inconclusive cases. |
| 165, 9 at once with a session each, on 1f7a166c | All as expected, without a repeat. |
| 165, 11 at once, on 0a9ac337 | 164 as expected, two of them at their second start. `rotation_leaves_clients_rejected.py rollback` missed its limit of 3 s in a cluster that had taken 31 s to form. It passed later, and moved to `timing`. |
| `release`, on 6f234129 | All 26 passed. `rolling_upgrade.py` has [its own runs](rolling-upgrade.md). |
| `heavy`, on 6f234129 | 45 passed. `large_key_reads_crash_replicas.py` was inconclusive, and the two cases of `deletes_of_tiny_values_free_nothing.py` did not run. |
| `timing`, 35 of 64, mostly on 6f234129 | 29 passed their first run. The other six follow. |

| Case | On busy cores | On reserved cores, once |
|---|---|---|
| `burst_beside_isolated_node.py` | Found [a bug](bugs/CL-41.md#bursts-beyond-the-budget). After its fix, it failed again, with `OVERLOADED` and `UNAVAILABLE`. | Passed after the fix |
| `node_removal_fails_java_writes.py` | 13, 54 and 24 writes failed, always in the first removal, which is [the cold start](bugs/CK-12.md). | Passed |
| `multi_get_retries_overload_client.py` | Failed | Passed |
| `multi_get_fails_beside_isolated_node.py` | Inconclusive three times | Passed |
| `large_multi_get_fails_keys.py --many-tags` | Inconclusive | Not run |
| `large_get_fails_on_slow_link.py --multi-get` | 5 of 40 reads of 1,000 keys timed out ([CL-29](bugs/CL-29.md)). | Not run |

So few runs do not bound the rate of false failures in CI.

## Changed and deleted scripts

`python_gateway_fails_when_seed_dies.py` expected the example itself to fail over, which now leaves that to `weir proxy`. The script kills the proxy's only seed, still requires every report to be stored, and now checks that the gateway was running at the kill.

Five scripts outside the group `ci` were deleted after a last pass. Each bug's file records that a Java test failed without the fix. Commit 60780982 has them.

| Script | Bug |
|---|---|
| `large_put_fails_on_slow_link.py` | [CL-13](bugs/CL-13.md) |
| `http_retry_fails_after_recovery.py` | [CL-31](bugs/CL-31.md) |
| `pipeline_fails_plain_writes_behind_context_writes.py` | [CL-32](bugs/CL-32.md) |
| `isolated_node_fails_requests_in_short_pause.py` | [CL-41](bugs/CL-41.md) |
| `sweep_fills_disk.py` | [ST-14](bugs/ST-14.md) |

## Runs of 0.4.1

Each case ran once, on a host with a load average of 50 to 95.

| Group | Result |
|---|---|
| `ci` on c2f41e67 with [CK-13](bugs/CK-13.md)'s fix, 3 at once on 4 cores | All 192 as expected |
| `ci` on 634d9892, 16 at once | All 192 as expected |
| `release` on ba4368c3, without the rolling upgrades | 36 of 37. `restore_destroys_rewritten_sequence.py` started its restore before the upgrade had finished, which is [inconclusive](changed-checks.md#the-changes-since-c2f41e67) now. |
| `heavy` on ba4368c3 | 145 as expected, one of them after `ioredis` was installed. The Kubernetes case lacked `etcd`. The last 32 did not run. |
| `heavy`, the `VE` and `TI` cases and two of `ST`, on 6d17cfbe | 39 of 40. The expected failure of [VE-57](bugs/VE-57.md) passed, as it sometimes does. That of TI-16 needed a second start, since its generator was late on shared cores. |
| `timing` on 6d17cfbe and fb43c46b, at load averages of 50 to 150 | 9 cases failed or were inconclusive: those of CL-12, CL-17, CL-25, CL-35, CL-55, CL-81 and ST-24, and two of CL-56. All passed on 7856aa9e with cores of their own. 15 cases of `TI` did not run. The others had their expected results. |
| `ci` on 96e9b6ec | All 192 as expected |
