# VE-6: Refused writes lock a key for ever

Status: fixed

**Found by** the independent history and versions testers (models). After about 800 rounds with a refused append, a key with one sibling refused every write and delete.

**Cause.** Each refused write without a writer left a gap in its actor's counters, and each gap was an entry. No floor covered the two latest actors, and the limit refused the write that would have added a third.

**Fix.**

- The next write covers the counters that no node stored. An actor with over 16 gaps of unknown outcome is retired.
- The generated floor keeps two ranges, not two actors. It also drops actors that share one horizon, as all do while a member is down.
- The limit admits a write that replaces something ([VE-19](VE-19.md)).
- A context of over 4,096 entries is reduced to the versions that its read saw.

**Tried.** A new actor after each refusal was rejected by reasoning: a stream of short-lived values would then leave its expired versions behind.
The first fix also covered a write that got `SIBLINGS` while a node could hold it. The independent tester of the fix (a model) showed a write without a context removing such a value after a quorum read had returned it.
A counter is now covered only once every node has refused it.

**Tests.** `ContextTest.refusedWritesLeaveNoMetadata` (22 entries, not 2), `laterWriteDoesNotRemoveARefusedValueThatOneReplicaStored`, `KeyStateTest.contextReducesAnActorWithGapsAndActorsWithOneHorizon` and
`contextOfAKeyBeyondTheContextLimitStillReplacesItsValues` failed without their fixes. `refused_writes_block_key_for_ever.py` and `refused_writes_enter_with_slow_replica.py --no-writer` pass.
In `upgrade_recovers_poisoned_keys.py`, a key that 0.2.0 locked accepts appends after one write with its context.

**Cost.** See VE-19. No format changes.
