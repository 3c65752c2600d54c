# TI-11: Nodes that lack nothing are briefly cooled as far behind

Status: fixed

**Found by.** The independent versions tester (a model).

**How it showed.** In 2 of 4 runs, the two current nodes were cooled when the third returned.

**Cause.** The estimate of a backlog counts a returning peer's outdated versions.

**Fix.** The cool-down is removed ([TI-1](TI-1.md)). The estimate can now only lift a rate limit for a moment.

**Tests.** See TI-1. The script is `current_nodes_cool_down_as_far_behind.py`.

**Cost.** None.
