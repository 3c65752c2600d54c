# Independent test of compressed values, recovery, shared reads and shared processes

The tester wrote none of the code. It read it, and then ran real nodes with the small footprint, on a host with a load of 60 to 170 on 32 cores. Latencies were ignored.

## Finds

**One host could hold most metadata voters.** With 3, 1 and 1 nodes on three hosts, all five nodes were voters. The status was `HEALTHY`, but `host restart` of the first host waited for ever, and its loss would have stopped the metadata log.
With 3, 2 and 2 nodes, the control, the voters were spread. Only three hosts of which two have one node cannot place 5 voters with at most 2 on each, so such a cluster now has 3 voters.
`MetadataLogTest.electsALeaderAfterTheLossOfAHostWithThreeNodes` fails without that.

**Replicas keep different values that a client sent with one hash.** That is [VE-98](bugs/VE-98.md), which has since been fixed.

**The promise check never sent a compressed value,** because its values were random or short. Six of seven open-loop values now compress, and the nodes' logs then had dictionaries in 239 files.

**The cleaner's slice counted compressed bytes.** It decompresses a slice's live values in one step and retains them until its end. By calculation, 1 MiB of very compressible values could become 50 MB, also past the limit for copies on a low disk.
The tester found that in the code, and did not try to stop a node with it. In `CompressedValuesTest.cleanerSliceCountsDecompressedBytes`, a slice of 50,000 bytes had 114,000 bytes of values. The slice now counts their full size.

## What found nothing

| Test | Result |
|---|---|
| A wrong hash, a wrong length and a malformed block, with and without a TTL, then a full repair, a backup and its restore, `kill -9` and an erased node | All replicas had one value, and no other key changed. `ForgedValueTest` keeps a part of this. |
| 112,000 mutated blocks, each decompressed after two different histories of the thread's context | The results were equal, so no earlier value leaked. This ran on one processor model. |
| 1,200 stored dictionaries, and 1,025 connections with one each | They pass, in `CompressedValuesTest` and `DirectCommandsTest`. |
| The promise check's ten faults and a backup, with compressible values and segments of 1 MiB | All verdicts pass. `--doctor` detected its 24 edits of that record. |
| 10 corrupt dictionaries on one node, with TLS, `LATEST` and 400 writes/s | All 131,265 copies were confirmed after 21 s. The feed's verdict is below. |
| Twice, a node was stopped for three quarters of the time until it was starved, and another was killed. A third fault erased a node once the cluster was healthy. | Promises 1 to 3 and 5 pass. The script did not wait for the end of `WRITES_SLOW`. |
| A client and a proxy built with a window of 1 flush, so that 4 nodes get shared reads. Values had 0 to 600,000 bytes, during reboots, `kill -9` of all nodes and a starved node. | Over 20,000 reads were shared. No value was wrong or stale, and the checker detected a planted stale read. |
| `host run` with three nodes in a process: SIGTERM, `kill -9` of the process and of the supervisor, two restarts, an erased directory, a damaged one, and two removed names | All 2,000 keys stayed readable. A damaged node kept no other down. Each removed name restarts the whole process once. |

## Runs that failed or gave no verdict

The host was short of CPU time or of disk reads in each, but only the first has a control.

- **The feed's consumer fell minutes behind** in both runs with corrupt dictionaries, and `weir bench` reported `FEED_BACKLOG`. It was already failing pages before the first fault, as in FE-17. Without faults and at a lower load of the host, it kept up with compressed and with random values. No run combined corruption, a consumer and a quiet host.
- **With 61 corrupt dictionaries,** 1,119 of 368,280 copies were unconfirmed after 80 s. The three examples were reads that the damaged node refused with `OVERLOADED`. It was still checking its segments, and `repair verify` agreed afterwards.
- **The triple fault** kept promises 1 to 3, 5 and 6 with compressed values. It missed promise 4, with a p99 of 185 and 303 ms and a sick node that was never cooled down. 20 reads and 10 range reads failed, the latter while three checks read from one disk.
- A run with 3,000 writes/s and a consumer did not finish its checks in 400 s. One promise check ended because a clone did not start in 60 s. The first run with the proxy accepted few requests and missed promise 5, and the second missed it because the script paused the generator.

## Not tested

`FIELDS` on compressed values, compression in the simulator, and whether a slow read delays writes, which needs a quiet host.
