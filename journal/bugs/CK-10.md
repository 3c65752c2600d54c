# CK-10: CI repeats a reproducer whose cluster did not recover

Status: fixed

**Found by.** The independent review of weakened tests (a model).

**How it showed.** By reading. About 36 scripts of the `ci` group state outcomes such as "the node did not catch up" as preconditions, and `run.py` started an inconclusive case three times. A hang in 30% of runs passed 97% of the time.

**Cause.** One exit status covered both a failed set-up and a failed recovery.

**Fix.** A precondition that fails after the first fault exits with 4, `aborted`, which is neither repeated nor ever expected. The review advised 1, but that is the expected result of a known issue.
An audit hook records each signal, since over 100 scripts send their own. The fixtures record their other faults. A script whose only trigger is a request is still repeated.

**Tests.** `test_harness.py` checks both exit statuses.

**Cost.** A script that misses its race after a fault now fails CI.
