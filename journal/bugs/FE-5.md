# FE-5: `weir changes` saves a cursor past output that is not durable

Status: fixed

The independent tester of public bug reports (a model) found it with strace. After a simulated power loss, 2,000 of 2,000 writes were missing from the output.

**Cause.** The command synced its cursor file, and never its output.

**Fix.** `CursorFile` saves a cursor only after its output has committed the earlier lines. A regular file is synced. For a pipe, `FIONREAD` tells how many bytes the reader has not taken.

**Tests.** `CursorFileTest` covers the new class, and still passed when the command committed no output. `ExamplesIT.changesRepeatsTheLinesThatNoReaderHasTaken` was added for a pipe, and fails then. Only the script checks the sync of a file. `changes_cursor_file_skips_unsynced_output.py` failed before and passes. With a real pipe, an unread page saved no cursor, and a read one was not repeated.

**Cost.** One sync a second. At its end, the command waits for a pipe's reader until that has taken nothing for 5 s. No writer can know what a reader does with the lines that it has taken.
