# ST-26: One read of a key over 32 MiB fails other clients' reads

Status: partly fixed

**Found by.** The independent client tester (a model).

**How it showed.** With no fault, each read of a 40 MiB key gave another client's range read and 4 KB read `UNAVAILABLE`, also on 0.2.0.

**Cause.** The reply alone exceeded `peer.send_buffer_bytes`, so its connection dropped every frame until it had drained.

**Fix.** A connection's last large frame counts only against other large frames. Two such reads at once over one connection can still get one refused, which is the memory limit.

**Tests.** `PeerNetworkTest.sendsSmallFramesBehindOneThatExceedsTheSendBuffer` and `large_key_read_fails_other_reads.py` failed before the fix. Afterwards the script failed once on a host with a load average of 56 to 79, where the large read itself timed out 3 times. An instrumented run then passed with no dropped frame.

**Cost.** A connection can hold one more `peer.send_buffer_bytes`, within the node's shared limit.

**What remains.** For an independent tester (a model), the script failed 2 of 5 runs on a busy host. The large read timed out in both, and the instrumented one dropped no frame.
With 2 or 6 readers of 60 MiB, frames were dropped and small reads failed in 2 of 2 runs, as did 44 and 20 plain writes. That had no control. Sending a large reply in parts was not tried.

**Plain writes.** `large_key_reads_fail_writes.py` reads 60 MiB through six nodes at once. It failed 578 of 30,820 plain writes, and each replica dropped over 2,000 frames; its control failed none. There were two causes in the logic.

- The large replies used up the output limit that all peer connections share, so a replica dropped writes and acknowledgements. Large frames now have a limit of their own, and the sum of both is as before.
- The buffers of a peer's input and of a RESP reply grew in steps of 4 MiB, each of which copied them on the event loop. Both now grow once.

`PeerNetworkTest.largeFramesToSeveralPeersLeaveTheSharedLimitToSmallFrames` and `PeerFuzzTest.inputBufferGrowsOnceForALargeFrame` failed before. The RESP buffer has no test of its own.
Afterwards the replicas dropped 4 to 8 frames each, but 252 of 49,420 writes still failed at a load average of over 100.

Before those two fixes, the first script failed once more at a load average near 20. In 16 timed reads of 40 MiB, most took 0.2 to 0.3 s. Two took 1.3 s, and in both the coordinator used 0.9 s of system time instead of 0.1 s.
Every read causes thousands of page faults, so the kernel's supply of new pages is the likely cause.

On six quiet cores after them, the six readers still failed 7 of 74,100 writes, and the first script failed 2 small reads. With TLS, an independent tester (a model) saw one reader fail 23, 0 and 80 of about 33,000 writes, and 52 on 0.2.0.
In 14 timed reads, most took 0.7 to 1.1 s, with about 0.3 s of system time on each replica and 0.55 s on the coordinator; one took 0.15 s. Collection pauses were under 8 ms.
Each large buffer is new memory, and a test program needed from 2 to 229 ms for 44 MiB of huge pages on this virtual machine. The stalls of both event loops add up to the second after which a peer counts as silent.
Only replies in parts would remove those buffers. **The first script's case is listed as passing, but fails in some runs.**
