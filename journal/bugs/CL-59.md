# CL-59: Keys and values control the operator's terminal

Status: fixed

**Found by.** The independent guards tester (a model).

**How it showed.** `weir range` wrote ESC, CSI and line feeds to a terminal, and `weir scan` wrote U+009B.

**Cause.** Stored bytes were printed unchanged, and JSON requires no escape for C1 controls. `weir get` and `weir changes` had the same defect.

**Fix.** On a terminal, all four commands print control characters as JSON escapes. A pipe or a file gets the same bytes as before.

**Tests.** `TerminalEscaperTest` fails without the escapes. `range_output_controls_terminal.py` passes.

**Cost.** On a terminal, invalid UTF-8 appears as U+FFFD.
