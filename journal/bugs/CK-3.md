# CK-3: The checks did not reach the key limits, `KV.MGET`, HTTP or a rolling upgrade

Status: partly fixed

**Found by** the independent review of the journal (a model).

| Gap | State |
|---|---|
| The promise check sent no `KV.MGET` or HTTP data request. | Fixed. Sixteen more clients send them for the shared keys, under the same rules. They are not held to the 2 s of promise 5. |
| It did not record failed reads. | Fixed. Each needs an injected fault of the node that received it, or of two replicas of its key. |
| The simulator hardly reached the key limits. | Seeds from 1,000,000,000 on use tiny limits. |
| No rolling upgrade had run. | `tools/reproducers/rolling_upgrade.py` runs one from 0.2.0. |
| The simulator has no real store. | Not reached |
| The systemd unit had never run. | Fixed. The documented installation of f2f81f12, without `weir train`, ran under Debian 12 in QEMU beside two other nodes. The unit stopped with status 0, restarted after `SIGKILL` and a reboot, and stayed stopped after an invalid setting. Its evidence outlasted a restart, so it served a quorum read with a third node down. |
| The Docker image has never run. | Not reached, for lack of a Docker engine |

**Runs.** Each had 5 local nodes and JDK 17, on a host with 32 cores and a load average of 50 to 140. Every check that the table does not name passed, so no run lost a write or gave a wrong answer.

| Build | Scenario | Failure |
|---|---|---|
| 0.2.0 | 10 faults | 404 unexplained failed reads of 75 keys |
| ad0839f7 | The same faults, and a backup | 23 of 6 keys |
| 5df15364 | 20 faults and a backup | 71 of 19 keys |
| 1ef5e24e | 10 faults and a backup | 21 of 11 keys |
| ad0839f7 | Triple fault | The write p99 was 92 ms with Java and 116 ms with RESP, from baselines of 47 and 64 ms. |
| 1ef5e24e | Triple fault | 53 and 74 ms, from 45 and 47 ms |

All those failed reads are [VE-9](VE-9.md), which made a run with faults exit with 1 until its fix. The lower sequence need not be `HINTED`: reads also failed after it got `OK`, for up to 14 s,
and twice within 3 s after all nodes were healthy again. The triple faults had no failed read. Their host was too busy to show promise 4, or to refute it.

**Planted bugs.** In one build, 1% of the keys of a `KV.MGET` read another key, and 1% of HTTP reads returned only the first sibling. The check reported 3,366 lost writes,
all but 4 in replies to `KV.MGET` or `multiGet`, and 7,442 dropped siblings. `check.py --doctor` detected all 20 edits of a record.

Choosing those bugs showed another gap: the check trusted a reply's source, so a `STALE` answer to a quorum read was not judged. It now must pass as a quorum read.

The first run is not in the table. It started while the tool's files were being replaced, recorded no outage or failed read, and so reported 355 late answers.

**Restarts after deletes.** When a writer's delete became permanent, the check lost its keys with only a delete's marker. They are back: low sequences follow for up to 5 grace periods, and no read may show one.
Other keys delete a value with a TTL by its context, and then restart without an epoch. Release 0.2.0, which forgets deletes, served as the planted bug, in 80 s without faults.
The first attempt also retried the delete, and found only 2 stale reads, probably because each retry renewed the marker. Without the retries it found 722.
With each version, 12269974 passed every check in a run with 10 faults and a backup, at load averages of about 90 to 110.

**Final range reads.** A new self-test interrupts one after its first page. It showed that `UNSUPPORTED`, which stands for a `LinkageError` in the Java client, excused the current client too. That now needs `--client-jars`.
`--doctor` also reported one edit as undetected, because it chose a `SUPERSEDED` value, which the check reports under another name. It now chooses an `OK` one.

**Lead.** In the first triple fault run, also in its baseline, 322 Java writes of a lower sequence got `UNAVAILABLE` and then `SUPERSEDED` on their retry, shortly before the key forgot the higher one.
No RESP write did. That answer is safe, but a healthy cluster promises `SUPERSEDED`. It was not traced.

**After the last fixes.** The check with faults and a backup ran twice with seed 776594. On e8940f71 it shared 3 cores with another cluster, and failed: one Java write timed out, and 11 reads failed without an injected fault.
That was not traced. On 7daeba19 with 8 cores, every check passed. Neither run lost a write or gave a wrong answer.
