# BK-87: After a jump of the stamp clock, a deleted value returns

Status: fixed

**Found by** the developer of [the plain merge](../restore-as-merge.md) (a model), with a simulator test. No release had it.

**How it showed.** A restore moved the clock 59 minutes forward, past the bound of a value with a TTL of 10 minutes. Reads rightly showed that value. A client deleted it while one replica was down, and the value returned with that replica.

**Cause.** Collection waited for a measured age only while the key held the value. The entry of the deleted value had a bound below the watermark, so the other replicas dropped it at once.

**Fix.** Invariant: the entry, range or floor of a replaced write stays until that write's measured age has reached its period. See `ExpiryTime.limitByReplacedWrites`.
A floor has only the time of the latest write that it dropped. If that one followed the jump and has expired, the floor can still end before an earlier value with a longer TTL. No test has shown that.

**Test.** `BackupTest.clockJumpHidesNoValueAndForgetsNoDelete` failed without the fix.

**Cost.** One lookup of an age for each replaced entry that is due. It was not measured. If a member was down at the write, the entry can stay for one period from its return.
