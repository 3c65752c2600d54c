# FE-22: `weir changes` saves a cursor past lines that wait in a socket

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** Node.js connects a child with a Unix socket pair. A busy parent was killed, and the next run printed 0 of 200 writes (3 of 3 runs, and on 0.4.0).

**Cause.** The fix of [FE-5](FE-5.md) counted pending bytes only for a pipe.

**Fix.** `SIOCOUTQ` measures a socket. JDK 17 has no call for it, so the command uses JNA, which it loads only then. If that fails, it refuses `--cursor-file`.
Treating the whole send buffer as pending needs no library, but each run would repeat the previous one's end.

The independent tester of the feed fixes (a model) then lost 200 of 200 lines when only the reader died, because closing a Unix socket empties its queue. After the peer's close, no further line now counts as taken.

**Tests.** `ExamplesIT.changesRepeatsTheLinesThatWaitInASocket` has a case for each fix, which failed without it. `changes_cursor_skips_unread_socket_output.py` and `changes_cursor_skips_lines_of_dead_socket_reader.py` pass.

**Cost.** A new dependency of 2 MB. The count includes the kernel's overhead, so a crash repeats more lines than with a pipe. For TCP it shows only what the reader's host has acknowledged.
