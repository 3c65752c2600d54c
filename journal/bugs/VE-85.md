# VE-85: A hint with a conflict was never delivered over a slow link

Status: fixed

**Found by** an independent tester (a model), by reading the fix of [VE-81](VE-81.md). The simulator confirmed it. It was not run on real processes.

**How it showed.** A hint would have removed a restarted sequence, and the replicas' requests for it took 1.5 s. After 60 s it was still undelivered.

**Cause.** `HolderCheck` gave the source 1 s, although a fetch gets 10 s, and the batch failed without that answer.

**Fix.** The source is asked first, with the timeout of a fetch. The other holders get 1 s more than it took.
Raising only the source's timeout was rejected by reasoning: a replica with a slow link would take all other holders for silent, and the marker would remove the restart.

**Test.** `EndedSequenceTest.hintWithAConflictIsDeliveredOverASlowLink` failed before. It also checks that the restart survives.

**Cost.** One more round trip for each batch with such a conflict. A source that stops at that moment delays the batch by 10 s, as it does a fetch.
