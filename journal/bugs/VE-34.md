# VE-34: A host's suspension counts as the lag of other nodes' writes

Status: fixed

**Found by** the simulation, with seed 32002547 on 27a7f280. A quorum read returned a value with a TTL of 4 s after 9 s, with correct clocks.

**Cause.** A resumed host reads the frames that were sent during its suspension. One came from another node that was unconfirmed for a moment, so the host tracked the old writes that followed.
Its next jumps then became their lag, on all nodes. The oracle had excused most such seeds, although no two nodes had acknowledged a lagging write.

Without that excuse, seed 43100579 showed a second path. The host adopted a pair's range of unconfirmed writes from an old frame, with the same effect.

**Fix.** Invariant: after a suspension, a node tracks only what it receives after a round trip.

- It refuses a write that it would track if that write's wall time is over a second old, until the coordinator has answered one request. A coordinator that still waits stamps it again.
  That request may take 250 ms. Without the limit, its loss failed a write in seed 7351372, which another fixer (a model) ran.
- It adopts no range until it has sampled a clock, and drops the frames that have one. Clock samples and the requests of reads and writes are never dropped.
  The first form dropped sequence checks, so a forward step failed a write in seed 45102334; `forwardStepOfAReplicaFailsNoSequenceCheck` failed with it.

**Rejected,** by reasoning. Tracking only the writes of unconfirmed coordinators misses a coordinator with a hidden pause. Holding old writes for a fixed time fails live ones under wrong wall clocks.

**Tests.** `LaggingStampTest.writeThatWasSentDuringASuspensionProlongsNoValue` and `suspensionOfAThirdNodeProlongsNoValueOfThePair` failed without the fix. `nodesWhoseClocksStepApartAcceptEachOthersWrites` guards the other direction.
The first draft of the first test passed without the fix, because the value had been freed before the host resumed. The oracle no longer excuses a first suspension.
`clock_stops_change_expiry.py overlapping-suspensions` showed 100 of 100 expired values on 0.2.0 and on 12e41727, and passes.

**Cost.** After a suspension or a forward step, messages between two unconfirmed nodes can need a retry for one sampling interval of 100 ms. A write with a TTL can need one more round trip for each coordinator. A host that needs over 250 ms to read its old frames can still record a false lag; that was not observed.

Seed 43003794 on 3cacb968 showed that the wait for a clock sample also dropped sequence checks, so a write with a context got `OVERLOADED`. They are no longer dropped.
`SequenceCheckTest.stepOfAllWallClocksDropsNoCheck` failed without that.
