# VE-3: An old context removes a restarted sequence under the writer floor

Status: fixed

**Found by** the independent history and versions testers (models). A floor had dropped the marker of sequence 100, and sequence 1 then got `OK`. An old context or an old disk brought the
marker back, and it replaced that value on all replicas.

**Cause.** A merge tested coverage first and applied the floor afterwards, and only to whole writers.

**Fix.** A merge applies the joined floors to each marker of both sides first. Invariant: a marker below a floor has no effect, whichever side holds it.

- A dropped marker takes its writer's lower markers without a version with it. One may come from a write that it superseded on a node without the floor, and would replace that write everywhere.
- A finite floor lasts as long as each version that a dropped marker could cover.
- A replica collects a key before it applies a client's floor.

**The merge laws.** Merge is commutative and idempotent, and associative in its versions without a writer floor. With one, strict associativity would need superseded values to be kept: marker M and floor F give F, F keeps the lower
write V, but M and V give M. What holds is that (M, V, F) leaves no trace of V, so the next merge of V, which repair makes, gives the same versions as any other order.

Since the fix of [VE-10](VE-10.md), only release 0.2.0 makes such a floor.

**Tried.** The per-marker rule alone passed 1,000 seeds of the model. Seed 1,574 then showed a collected floor letting the marker back in, and seed 12,413 a passed but uncollected marker taking a restarted
sequence's marker with it. Those gave the last two rules. A merge by repair can still drop such a marker on one replica; the others keep it. Rejected by reasoning: never forgetting a marker ([VE-10](VE-10.md)), and
comparing the writer floor with horizons, which changes the meaning of stored floors.

**Tests.** `FloorModelTest` runs 3 writers, 4 siblings and 12 entries, and passed 40,000 seeds. Both of its tests, `KeyStateTest.markerBelowTheFloorDoesNotReplaceARestartedSequenceInAnyOrder` and
`floorOutlastsTheSequenceThatRestartedUnderIt` failed with the old merge and collection. Of 2,700 simulator seeds with tiny limits, one failed, with a false `DATA_LOSS`.
`old_context_removes_restarted_writer.py` passes, also with `--rollback`.

**Cost.** A merge of a key with floors makes two more passes over its entries; this was not measured. No format changes. A 0.2.0 node has the bug until it is upgraded.
