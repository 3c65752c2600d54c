# ST-16: Unbounded waits for the clock, exceptions in reads, and long scans

Status: fixed

**Found by.** Reviews of the code (models).

**How it showed.** It was never shown on real processes.

**Cause.** Writes waited without a limit for a save of the clock. The store treated every unchecked exception as fatal. Scans had the limits below.

**Fix.** At most 16 MiB of writes wait for the clock. An exception in the event loop's part of a read or scan fails that request, unless it happens while a corrupt value is dropped. Pages by write time are bounded by their metadata (ST-23), and `KeyOrderScan` already leaves a growing tag.

An exception on any reader thread or in a write's lookup, such as from an index row that cannot be decoded, fails only the requests that read that row, and raises `KEY_ERROR`. A replay skips such a key's refused writes.
Scans of that partition then fail at that row, so its repair stops there until the bug is fixed.

A page could end between deleted rows only at a key with the range's tag, and the store knew only the tag's hash. A range request now carries the tag, which the store appends to the split position. A compaction at the skip limit was rejected, because it rewrites the whole index.

One differing key still lists its whole tag. That costs time in proportion to the tag, in bounded pages, and ends.

**Tests.** `LaggingStampTest.stalledSaveHoldsBoundedBytesOfWrites`, `ValueLoadTest.exceptionInOneReadFailsThatReadAlone`, `KeyErrorsTest.undecodableRowFailsOnlyTheRequestsThatReadIt` and
`StoredPageReaderTest.pagesThroughDeletedRowsOfKeysThatEndWithTheirTag` failed before their fixes.

**Cost.** A range request to a peer of protocol 5 is longer by its tag.
