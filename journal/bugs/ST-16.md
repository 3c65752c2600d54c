# ST-16: Unbounded waits for the clock, exceptions in reads, and long scans

Status: partly fixed

**Found by.** Reviews of the code (models).

**How it showed.** It was never shown on real processes.

**Cause.** Writes waited without a limit for a save of the clock. The store treated every unchecked exception as fatal. Scans had the limits below.

**Fix.** At most 16 MiB of writes wait for the clock. An exception in the event loop's part of a read or scan fails that request, unless it happens while a corrupt value is dropped. Pages by write time are bounded by their metadata (ST-23), and `KeyOrderScan` already leaves a growing tag.

These remain. A page steps over a whole run of collected rows if the keys vary before their tag; no fix was tried. One differing key lists its whole tag. A failed read raises `weir_request_internal_errors`, but no health code. An index row that a background thread cannot decode stops the node, as other corruption of the index does.

**Tests.** `LaggingStampTest.stalledSaveHoldsBoundedBytesOfWrites` and `ValueLoadTest.exceptionInOneReadFailsThatReadAlone` failed before the fix. `StoredPageReaderTest.pagesThroughDeletedRowsOfKeysThatEndWithTheirTag` is expected to fail.

**Cost.** None.
