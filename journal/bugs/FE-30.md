# FE-30: A restarted `weir changes` appends an entry to a partial line in its pipe

Status: fixed

**Found by** the independent clients tester (a model), on real processes.

**How it showed.** A supervisor kept the output pipe across a restart, and `SIGTERM` ended the command while the pipe was full. The next run's first entry continued the partial line.
That line was invalid JSON, and the saved cursor passed it, so the reader never got 1 of 300 acknowledged writes.

**Cause.** The command ended a partial line only in a file, which it can read. It cannot read what a pipe's or a socket's reader has taken.

**Fix.** Invariant: `FILE.writing` exists whenever the output may end with a partial line. A run that finds it prints its first line twice, so one copy is whole. The feed allows repeats.

| Rejected by reasoning | Why |
|---|---|
| Start with a line feed | The reader of a new pipe would get an empty line, which is not JSON. |
| Write whole lines of at most `PIPE_BUF` bytes at a time | Longer lines and TCP sockets would still be cut. |
| Finish the page at `SIGTERM` | A stalled reader would block the stop, and `SIGKILL` would still cut it. |

The reader still gets the invalid line. Without `--cursor-file` the command keeps no state, so a caller that reuses a pipe must end that line itself.

**Cost.** One file is created and deleted for each page with entries, without a sync. Not measured. After an interrupted write, `--limit N` prints one more line.

**Tests.** `CursorFileTest.repeatsTheFirstLineOnlyAfterAnInterruptedWrite` and `changes_merges_lines_in_shared_pipe.py` failed without the fix. The script passes, also with `--control` (1 run each).
