# Independent test of the write path and of recovery

The tester wrote none of the code. It read the handoff by cursor, the pages, the write frames and the batches, and then ran real nodes with the small footprint (a heap of 192 MiB) on an overloaded host. Latencies were ignored.
No run lost an acknowledged write or returned a wrong value. Two inputs stopped a node. In both, a limit counted other bytes than those that the heap held after decompression.

## A direct batch retained values that no limit counted

`DIRECT.WRITE` bypasses the request budget, because the admission of direct writes bounds it. That admission counted only the stored records, while the batch retained all of them until the sync.
The test sent frames of 1.5 KB on 60 connections during syncs of 400 ms. Each had one small record, and 63 compressed values of 16 KiB.

| The 63 records | Result |
|---|---|
| Are for a partition that the node does not own | `OutOfMemoryError` |
| Are stored (control) | `OVERLOADED` after 33 frames |

Two earlier attempts on the shared cores did not crash: the node had decoded only 15 and 79 frames when it cooled itself down. The crash needed idle cores.
The admission now counts every record. `DirectRequestTest.admissionCountsEveryValueOfBatch` fails without that.

## A page expanded far beyond its credits

An import decompressed up to 4 MiB of the values that it left to the log, and then released its reservation. They waited for the store under the credits of the compressed page, which can be 32 KiB. Only the repair queue's 128 MiB bounded them.

A node first caught up on 40 MB, which opened its windows. It was then paused during 17,280 writes of 32 KiB, in 32 partitions and 9 expiry windows, so that each run was too small to import. It resumed with syncs of 100 ms, while 6 connections wrote values of 1 MiB to it.

| Values | Heap after a full collection |
|---|---|
| Padded with spaces, without the 6 connections | 144 MB of 185 |
| Padded with spaces | `OutOfMemoryError` |
| Random (control) | 30 MB |
| Padded with spaces, with the fix | 39 MB |

| Option | Judgement |
|---|---|
| Hold the reservation until the values are stored | An import holds a scheduler slot and the merge needs another, so they could deadlock. It was not built. |
| Decompress only as much as the credits | Telemetry compresses 3.8 to 1, so most keys of a small run would be fetched twice. It was not built. |
| **Decompress four times the credits** | All credits together then hold 32 MiB. A full page has the same limit as before. The other values are fetched by key, under credits for their plain size. |

`RunShippingTest.decompressesAtMostMaxValueBytes` checks the store's limit. No test checks the factor in `PagePuller`, because the simulator's pages are not compressed.
The default heap has room for the repair queue, and was not tested.

## What held

| Scenario | Check |
|---|---|
| 5 nodes, 6 rounds: one or two are killed, 5,000 keys are written, and a random node is killed during the handoff, under overwrites and deletes. Every second victim is erased. | Each replica has the right bytes of all 30,000 keys, the key counts are exact, no hint remains, and `repair verify` passes. |
| 4 rounds of `node add` and `node remove` while a node is down and hints wait, with two more kills in each | The same, for 41,700 keys |
| All nodes are killed as soon as a holder has deleted a hint, and the owner restarts alone. | It has all 11,852 deleted hints of 3 rounds. |
| An owner's volume fills during the handoff. | It lacks 785 of 20,000 keys, and none of the 19,034 deleted hints. It converges after the volume has grown. |
| Empty values, keys of 256 and 1,024 bytes, values of 32 KiB, 64 siblings, 7 siblings of 1 MiB, 40 TTLs and deletes, through a handoff, a replay on all nodes and two refills | All 49,056 copies are right after each step. |
| Frames with three shuffled puts and deletes for each of 6,000 keys, then `SIGKILL` | The replay agrees with every result. |
| 9,870 mutated frames with extreme numbers, 329 random dictionaries, and 1,100 connections with dictionaries | Each gets an answer, the limit of 1,024 holds and is released, and the nodes replay and agree. |
| The new Java client and that of 0.4.1, with bursts on one key and changing values, under kills and pauses. One node is then erased. It ran without and with TLS. | 46,760 and 47,140 keys agree with their answers. No refused write is visible. |
| 24,000 compressible writes through the proxy, while two nodes restart in turn | All values are right. |
| The promise check's `faults` scenario at ea43a5eb, with seed 36298 and 300 open-loop writes a second | All checks pass. |

Reading found no fault in these suspects: an unlogged removal of a run followed by a `FIRST_DELTA` or an import (filters are rebuilt from durable runs), a removal that races with a merge, the zones of imported runs, and cursors across a change of ownership.

## Not tested

- A disk that fills in the middle of one batch. The node cooled itself down and refused whole frames first.
- Power loss. `SIGKILL` keeps the page cache, so these runs cannot show a missing sync.
