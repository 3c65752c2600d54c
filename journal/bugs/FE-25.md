# FE-25: `weir changes` appends to a partial line

Status: fixed

**Found by.** The independent clients tester (a model). It was a lead, by reading.

**How it showed.** After a full disk, `weir changes >> FILE` joined its first line to the partial last one, so that key had no valid line.

**Cause.** The command assumed that its output ends with a line feed.

**Fix.** If the output is a readable file that ends within a line, the command ends that line first. It does not truncate a file that it does not own.

**Tests.** `ExamplesIT.changesEndsAPartialLineOfItsOutputFile` failed without the fix.

**Cost.** None. The partial line stays, and is no valid JSON.
