# VE-19: At the metadata limit, a known writer cannot delete its value

Status: fixed

**Found by** the independent history tester (a model).

**Cause.** A delete or a shorter TTL adds a second marker, and the limit refused all growth.

**Fix.** Invariant: no limit refuses the write that would reduce a key. A write that lowers the number of values is always admitted. One that replaces a version, has the current context or raises
a known writer's sequence is admitted up to 16,384 entries.

That ceiling is deliberate. While a member is down no marker can be forgotten, so without it a chain of read-modify-writes with new writer ids would grow one key until its replicas ran out of heap.

**Tests.** `WriteRuleTest.metadataLimitAdmitsAKnownWriterAndAContextUpToTheLimitForReplacingWrites` failed without the fix. `CommandFuzzTest` had asserted the bug, and now allows only such writes past the limit.
`existing_writer_refused_at_metadata_limit.py` passes.

**Cost.** A key can have 16 times as many entries, and one operation on it takes longer in proportion. The rate limit for such keys is unchanged.
