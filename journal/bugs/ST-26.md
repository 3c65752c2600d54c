# ST-26: One read of a key over 32 MiB fails other clients' reads

Status: fixed

**Found by.** The independent client tester (a model).

**How it showed.** With no fault, each read of a 40 MiB key gave another client's range read and 4 KB read `UNAVAILABLE`, also on 0.2.0.

**Cause.** The reply alone exceeded `peer.send_buffer_bytes`, so its connection dropped every frame until it had drained.

**Fix.** A connection's last large frame counts only against other large frames. Two such reads at once over one connection can still get one refused, which is the memory limit.

**Tests.** `PeerNetworkTest.sendsSmallFramesBehindOneThatExceedsTheSendBuffer` and `large_key_read_fails_other_reads.py` failed before the fix. Afterwards the script failed once on a host with a load average of 56 to 79, where the large read itself timed out 3 times. An instrumented run then passed with no dropped frame.

**Cost.** A connection can hold one more `peer.send_buffer_bytes`, within the node's shared limit.

**After that fix.** For an independent tester (a model), the script failed 2 of 5 runs on a busy host. The large read timed out in both, and the instrumented one dropped no frame.
With 2 or 6 readers of 60 MiB, frames were dropped and small reads failed in 2 of 2 runs, as did 44 and 20 plain writes. That had no control.

**Plain writes.** `large_key_reads_fail_writes.py` reads 60 MiB through six nodes at once. It failed 578 of 30,820 plain writes, and each replica dropped over 2,000 frames; its control failed none. There were two causes in the logic.

- The large replies used up the output limit that all peer connections share, so a replica dropped writes and acknowledgements. Large frames now have a limit of their own, and the sum of both is as before.
- The buffers of a peer's input and of a RESP reply grew in steps of 4 MiB, each of which copied them on the event loop. Both now grow once.

`PeerNetworkTest.largeFramesToSeveralPeersLeaveTheSharedLimitToSmallFrames` and `PeerFuzzTest.inputBufferGrowsOnceForALargeFrame` failed before. `LargeReplyTest.bufferGrowsOnceForAReplyOfOneTurn` was added for the RESP buffer, whose sizing has moved to `ReplyQueue`, and failed without it there.
Afterwards the replicas dropped 4 to 8 frames each, but 252 of 49,420 writes still failed at a load average of over 100.

Before those two fixes, the first script failed once more at a load average near 20. In 16 timed reads of 40 MiB, most took 0.2 to 0.3 s. Two took 1.3 s, and in both the coordinator used 0.9 s of system time instead of 0.1 s.
Every read causes thousands of page faults, so the kernel's supply of new pages is the likely cause.

On six quiet cores after them, the six readers still failed 7 of 74,100 writes, and the first script failed 2 small reads. With TLS, an independent tester (a model) saw one reader fail 23, 0 and 80 of about 33,000 writes, and 52 on 0.2.0.
In 14 timed reads, most took 0.7 to 1.1 s, with about 0.3 s of system time on each replica and 0.55 s on the coordinator; one took 0.15 s. Collection pauses were under 8 ms.
Each large buffer is new memory, and a test program needed from 2 to 229 ms for 44 MiB of huge pages on this virtual machine. The stalls of both event loops add up to the second after which a peer counts as silent.
Only replies in parts would remove those buffers.

## Reads in parts

**Measurement.** An agent sampled each event loop's stack every 3 ms during `large_key_reads_fail_writes.py`, at a load average of up to 81. These are sums over six nodes, for busy periods of over 60 ms.

| Work on the event loop | Time |
|---|---|
| The store allocates, copies and verifies cached values | 11.7 s |
| Zeroing a new buffer for a peer reply, and for its receipt | 4.7 s and 3.9 s |
| Decoding a reply's values | 4.6 s |

The earlier guess of page faults had missed the largest item. Each step handled the whole key in one task, and several coordinators' tasks ran in one pass.

**Fix.** Invariant: one task of an event loop handles a bounded part of a key's values.

- A reply has values only if those that the coordinator lacks fit in 2 MiB. The quorum's metadata decides the result, and `ValueFetch` gets each value by its dot from one replica, in parts of 1 MiB.
- If a value was replaced meanwhile, the round repeats. It names the values already held, so the new ones come with their state. Its limit doubles, so writes cannot starve the read.
- The store copies 2 MiB of a client's read per task. That covers direct and local reads, and those of a 0.2.0 coordinator.
- `ReplyQueue` encodes a large reply one value per turn, and HTTP writes 1 MiB per task. Encoding does not wait for the socket, or a client that does not read would hold the heap of other reads.

Two designs were rejected on paper. A replica that streams a snapshot holds the whole key for each coordinator, and its budget fits one. A quorum round for each part waits the hedge delay each time in a `STALE` read.

Six clients read 60 MiB through six nodes at once, 11 times, beside one `PING` client and one writer per node. Each row is one run on 23 shared cores at a load average of 85 to 102, and every value was checked.

| Case | Build | Large reads that succeeded | `PING` p99, max | Write p99, max | Failed writes |
|---|---|---|---|---|---|
| Plain | Before | 32 of 66 | 222, 614 ms | 430, 918 ms | 1 |
| Plain | After | 66 | 48, 257 ms | 108, 491 ms | 0 |
| TLS | Before | 27 | 180, 442 ms | 386, 709 ms | 0 |
| TLS | After | 62 | 97, 341 ms | 233, 466 ms | 0 |
| Six siblings are rewritten continuously | Before | 25 | 170, 630 ms | 379, 826 ms | 0 |
| The same | After | 66 | 52, 126 ms | 110, 247 ms | 0 |

With three nodes of 0.2.0 and a key of 12 MiB under such writes, 66 of 66 reads succeeded. All three cases of the scripts pass at a load average above 100, where 12 of 60 large reads still got `UNAVAILABLE`.

**Tests.** `LargeKeyReadTest.noFrameExceedsOnePart`, `ValueLoadTest.firstTaskOfALargeReadAllocatesOnePart`, `LargeKeyCommandsTest` and `HttpConnectionTest.writesALargeBodyInParts` failed without the fix.
The rest of `LargeKeyReadTest` and `LargeReplyTest` covers faults, writes and closes between parts.

**Cost.** A key of over 2 MiB takes one more round trip per 8 MiB. Peer protocol 5 has one more method. Nodes of 0.2.0 still exchange a key in one frame, and so can a read during which most of the key is rewritten five times.

## A stalled source

The independent reviewer of that fix (a model) found a regression. With one replica's disk reads blocked and siblings being rewritten, reads of 16 MiB timed out in 6 of 8 faults, against 0 of 8 before it.
The waiting read also held `ReadBudget`, so another key's reads got `OVERLOADED`. The fetch awaited the stalled replica for a value that the other no longer held, and never asked the third.

**Fix.** Every owner is now a source. A value that a node listed but no longer holds is not awaited. Once some node has failed to deliver each missing value, the fetch waits only the hedge delay, doubled for each round.
The next round asks the late nodes last.

**Tests.** Six of the ten cases of `LargeKeyReadTest.readDoesNotWaitForAReplacedValueOfAStalledReplica` and `readDoesNotWaitForAValueThatTheOtherReplicaOfItsQuorumLacks` failed without the fix.
`large_read_waits_for_one_stalled_replica.py reads` now fails none of 530 reads during faults.

**A bug of that fix.** A replica that lacked the key answered at once, and the read then gave up on two holders whose disks took 30 ms longer. Another tester (a model) saw 7 of 10 reads fail.
A fetch now gives up early only if one source is left. `LargeKeyReadTest.readWaitsForTwoSlowReplicasBesideOneThatLacksTheKey` failed before, as did `large_read_beside_lagging_replica.py`.
