# VE-42: One replica that refuses every stamp fails a write

Status: fixed

**Found by.** The simulation, with seed 7351372 of ddf3679a.

**How it showed.** A delete got `UNAVAILABLE` with no durable copy, although three nodes were healthy. Its coordinator had sent it thousands of times.

**Cause.** After a forward step of its wall clock, a replica refuses an old-looking write until it has had a response from the coordinator ([VE-34](VE-34.md)). This one received writes, but no response.
Each refusal gave the write a new stamp, which discards the other nodes' replies. Earlier refusals always ended with the first new stamp, so that fix exposed the loop.

**Fix.** Invariant: one node restarts a write only once, unless no usable node can take its copy. A further refusal counts as the failure of that node.
The first version also counted cooled nodes, and failed the writes of a cut-off pair in `LaggingStampTest.nodesWhoseClocksStepApartAcceptEachOthersWrites`.

**Tests.** `WriteQuorumTest.replicaThatRefusesEveryStampDoesNotFailTheWrite` failed without the fix. Its first two drafts passed without it, because a confirmed coordinator ends the refusals.
It was not shown on real processes, where one connection carries both messages.
Seed 47001775 of 663155d2 had the same loop, and passes there with this fix. The replica also got a time limit for its refusals, independently.

**Cost.** None
