# VE-57: Writes without a `WRITER` failed on a slow network

Status: partly fixed

**Found by** the simulation ([dot-tokens.md](../dot-tokens.md#when-all-peers-are-slow)). The independent versions tester (a model) showed it on 0.4.0.

**How it showed.** With 0 to 300 ms per packet on 8 nodes, 38 and 90 of 400 such writes failed, and none with a writer.

**Cause.** A write waited for up to two round trips with its slowest witness, and started again whenever the set of witnesses changed.

**Fix.** After a sixth of its timeout, it takes an actor of its own, whose id includes a hash of the key, the value, the context and the stamp.
A process that resumes from a memory snapshot repeats that id only for the same write in the same millisecond, so it needs no witness.
Sending the write to each witness as that one confirms was rejected by reasoning: a resumed coordinator could get the same dot confirmed by the others.

With a quarter of the timeout, the script still had 11, 5 and 1 failures, at load averages of about 170, 100 and 70 on 32 cores.
With an eighth it had 1, 0 and 0, but a write then no longer waited 200 ms for a needed witness, and `GeneratedDotTest` found too many actors.
With a sixth it had 1 and 0, at a load average of about 100, so its case is still expected to fail.

**What remains.** Frequent writes to one key still wait for their witnesses ([VE-66](VE-66.md), [VE-73](VE-73.md)). Any other write still has less time for its round trip than one with a writer. A write whose dot was confirmed still counts only its witnesses. It fails if all but one of them then fail, beside a holder that had been left out as slow.

**Tests.** `SlowDotQuorumTest` now has delays of up to 200 and 300 ms, from their onset.

**Cost.** Each such write adds a metadata entry to its key, until a context or the collection removes it.

## A slow holder beside failed disks

A node with a full, failing or stalled disk redeems tokens, so it counted as a spare and the slow holder stayed out for as long as the faults lasted. Each token response now says whether its disk takes writes, and only such nodes count as spares.
`OmittedWitnessTest` failed for all three disk conditions without that. A response has one more byte.

The disks can still fail after the selection. No exact fix keeps the other promises:

| Option | What it breaks |
|---|---|
| Count the copy of the node that was left out | The dot is reused if the coordinator and the witnesses resume from snapshots, although that node keeps the write. |
| Give the write a second dot | A context that saw the first copy does not replace the second. |
| Always wait for the slow node | A write waits for one sick node. |
| A single dot whenever a holder is left out | A key has 8 of them in a period, so it helps only idle keys. |
