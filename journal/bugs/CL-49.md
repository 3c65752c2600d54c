# CL-49: Queued scans with a long pattern exhaust a node's heap

Status: fixed

**Found by.** The independent guards tester (a model).

**How it showed.** Up to six unordered connections each sent 16,000 scans with a pattern of 256 bytes and read no reply. The node exited with `OutOfMemoryError`.

**Cause.** A queued scan held its pattern's table of 2 to 10 KB, but only its arguments were counted.

**Fix.** A scan or feed read counts the table and its parsed cursor, which can take 8 times its text. Building the table at the read's start was the alternative, but a blocked feed read holds it for a minute.
Over HTTP the cursor is reserved too. The number of connections bounds the tables there.

**Tests.** `WaitingCommandMemoryTest.countsTheTableOfAScanPattern` fails without the fix. `queued_scans_with_long_glob_crash_node.py` passes. The cursor's reservation has no test.

**Cost.** While request memory is exhausted, a scan with a pattern of 192 bytes or more gets `OVERLOADED`, since it exceeds the 8 KiB that a connection may always hold.
