# CL-85: The end of a page reveals the names of unreadable keys

Status: open; fixed for range reads outside the patterns' prefixes

**Found by** [an independent test](../testers-users-and-reports.md).

**How it showed.** A user that may read only `a:*` sent `KV.RANGE 17 FROM b:{17} TO x LIMIT 1`. The cursor was nil unless 16 keys lay below `x`, so a binary search over `x` recovered `b:{17}:SECRET16` in 72 requests, on a node and through a proxy.
As a control, the same request on a tag without keys gave a nil cursor.

**Cause.** A page ends after a bounded number of examined keys, readable or not. Encrypting the cursor hides its key, but not that it exists. The cursor's length, and the check that it lies within the range, also depend on that key.

**Fixed.** A range read examines only the keys that start with the literal prefix of a read pattern. An encrypted cursor names its command, so that a range read cannot compare a scan's cursor with chosen bounds.

**What remains.** With `vehicle:*:status`, the same search finds the other keys that start with `vehicle:`. By the code, a scan or a feed from `START` with a forged plain cursor allows a similar search where thousands of keys follow it in the partition. That was not tried.

| Option | Objection |
|---|---|
| Count only readable keys towards a page's bound | One request could examine a whole partition, and its timeout would give the same signal. |
| Accept only bounds that the user may read | `vehicle:{17}:x:status` is such a bound for any `x`. |
| Narrow scans to the prefixes too | Keys are ordered by the hash of their tag first, so a prefix is no range. |

**Test.** `UsersTest.rangeOfForeignKeysEqualsAnEmptyRangeForAPatternWithoutAPrefix` is expected to fail.
