# VE-19: At the metadata limit, a known writer cannot delete its value

Status: fixed

**Found by** the independent history tester (a model).

**Cause.** A delete or a shorter TTL adds a second marker, and the limit refused all growth.

**Fix.** Invariant: no limit refuses a write that has the key's current context and adds no marker. A write that lowers the number of values or raises
a known writer's sequence may add markers up to 32,768. A new writer stops at 16,384, as [VE-10](VE-10.md) explains.

The first fix stopped all such writes at 16,384 entries. `WriteRuleTest.noLimitRefusesTheCurrentContextWithoutAWriterAtAConstantWatermark` fails with that ceiling.
Without it, a chain of writes without a writer grows by one entry for each eviction of its counter, for as long as a member is down.

**Tests.** `WriteRuleTest.metadataLimitAdmitsAKnownWriterAndAContextUpToTheLimitForReplacingWrites` failed without the fix. `CommandFuzzTest` had asserted the bug, and now allows only such writes past the limit.
`existing_writer_refused_at_metadata_limit.py` passes.

**Cost.** A key can have many more entries, and one operation on it takes longer in proportion. The rate limit for such keys is unchanged.
