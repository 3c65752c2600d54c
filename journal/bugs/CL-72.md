# CL-72: `weir export` advises an option that it lacks

Status: fixed

**Found by.** The independent clients tester (a model). It was a lead.

**How it showed.** At a key that is too large to read, the export stopped with "to skip it, use CURSOR".

**Cause.** It printed the error of `KV.SCAN` unchanged.

**Fix.** It says that the key must be reduced first. The export then resumes. Skipping was rejected, because a complete file has every selected key.

**Tests.** `ExportTest.advisesNoCursorAtAKeyThatIsTooLarge` failed without the fix.

**Cost.** None.
