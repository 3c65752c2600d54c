# VE-97: A sequence check runs with the stamp of a stopped clock

Status: open

**Found by** the simulator, in seed 1000140238 at 5f64a5a0.

**How it showed.** All hosts lost power for 16 s. A write with a writer and a context reached a node 94 ms after its start. It got `OVERLOADED`, "replaced by" a higher sequence whose period had ended 14 s earlier. Nothing was stored.

**Cause**, from the trace and the code. `WriteOperation.start` waits for a stopped clock, but `SequenceChecker` runs before it. The check therefore has a stamp from before the downtime,
and `SequenceCheckService` raises it only to its horizon floor. If two replicas refuse that stamp, the answer would be a false `SUPERSEDED`. No seed has shown that.

**Fix left to try.** Wait for the clocks before the check, and stamp the write then.

**Test.** None yet. Write a sequence with a TTL of 1 s, cut the power of all hosts for 20 s, start them, and at once send a lower sequence with a context.
