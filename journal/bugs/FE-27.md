# FE-27: `weir changes` saves a cursor past lines that wait in a pseudo-terminal

Status: documented limit

**Found by** the independent clients tester (a model), on real processes. 0.4.0 has it too.

**How it showed.** The reader of a pseudo-terminal closed it with 15 lines unread. The next run with the same `--cursor-file` printed none of them, in 3 of 3 runs. With a pipe it printed all.

**Cause.** The command saves a cursor once its output's queue is empty ([FE-22](FE-22.md)), and takes that of a character device as always empty.

**Tried.** With 501 unread bytes in a Linux pseudo-terminal, `TIOCOUTQ` and `FIONREAD` on the writer's side both returned 0, and `tcdrain` returned at once. A terminal that has read the lines and one that has not look the same.

**Rejected.** Refusing `--cursor-file` on a terminal would break the documented command for a person who watches it.

**Test.** `changes_cursor_skips_unread_terminal_output.py` is expected to fail.
