# VE-13: After fast clocks are corrected, a key without siblings refuses a 65th

Status: fixed

**Found by** the independent history tester (a model).

**Cause.** The sibling limit counted by wall time alone. Reads also hide a value by the stamp clock, and no context covers a hidden value.

**Fix.** A value counts only if a read at the write's times would show it.

**Tests.** `WriteRuleTest.siblingLimitIgnoresValuesThatOnlyTheStampClockShowsAsExpired` failed without the fix. `corrected_clocks_block_key_with_expired_siblings.py` passes.

**Cost.** None.
