# FE-27: `weir changes` saves a cursor past lines that wait in a pseudo-terminal

Status: fixed

**Found by** the independent clients tester (a model), on real processes. 0.4.0 has it too.

**How it showed.** The reader of a pseudo-terminal closed it with 15 lines unread. The next run with the same `--cursor-file` printed none of them, in 3 of 3 runs. With a pipe it printed all.

**Cause.** The command saves a cursor once its output's queue is empty ([FE-22](FE-22.md)), and took that of a character device as always empty.

**Tried.** With 501 unread bytes in a Linux pseudo-terminal, `TIOCOUTQ` and `FIONREAD` on the writer's side both returned 0, and `tcdrain` returned at once.
The bug was then filed as a limit. A review by another fixer (a model) undid that: the trial shows that the queue cannot be measured, and not that the cursor must be saved.

**Fix.** Invariant: a cursor is saved only for an output whose pending bytes can be measured. The command refuses `--cursor-file` on a terminal before it prints or saves anything.
The null device has no reader and stays allowed. The `--cursor` that a run without the file prints follows its lines, so whoever sees it has seen them.

| Rejected by reasoning | Why |
|---|---|
| Run, but never advance the file | A supervised consumer would work until its next restart, and then get `CURSOREXPIRED`. |
| Count the size of a terminal's buffer as pending | That size depends on the kernel. Each run repeats it, and the cursor of a quiet feed expires. |
| Rewind the file after a hangup | The reader can close after the command has ended. |
| Ask the terminal for a status report | Programs that read a pseudo-terminal do not answer, and get the request among their lines. |

**Cost.** The example in 0.4.0's manual, typed at a terminal, now exits with 1 and says what to append. So does a consumer under `ssh -t` or `docker run -t`. Its cursor file is unchanged and stays valid.

**Tests.** `ExamplesIT.changesRefusesACursorFileOnlyOnATerminal` failed without the fix. `changes_cursor_skips_unread_terminal_output.py` now also accepts that refusal if no cursor was saved.
With that change it failed without the fix, and passed with it and with `--control` (1 run each).
