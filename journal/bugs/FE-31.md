# FE-31: A resumed `weir scan` appends its first entry to a partial line of its output file

Status: fixed, with a documented limit

**Found by** the independent clients tester (a model), by reading.

**How it showed.** `weir scan >> FILE` continued the last line of a file without a final line feed, so its first key was in an invalid line.

**Cause.** The fix of [FE-25](FE-25.md) was only in `weir changes`.

**Fix.** Both commands call `StandardOutput.endPartialLine`. A scan keeps no state, so a caller that reuses a pipe ends the line itself, as `docs/scans.md` says.

**Test.** `ExamplesIT.scanEndsAPartialLineOfItsOutputFile` failed without the fix.

**Cost.** None.

**What remains.** `weir scan`, and `weir changes` without `--cursor-file`, join their first entry to a partial line in a reused pipe. After `SIGKILL` no state tells the next run of it.
A leading line feed or a repeated first line would change the output of every run, and whole lines of `PIPE_BUF` bytes would not cover longer ones. `ExamplesIT.firstEntryIsWholeAfterAPartialLineInAReusedPipe` is expected to fail.

That is a limit. A writer cannot read what a pipe has carried, so a pipe whose reader holds a partial line and one whose reader holds none look the same to the next run, and need different first bytes.
