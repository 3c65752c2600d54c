# CK-13: A reproducer repeats a write that is not safe to repeat

Status: fixed

**Found by** CI, on c2f41e67. `restore_revives_values_in_slow_standby.py` ([BK-54](BK-54.md)) was the one failure among 192 cases. Only the end of the output was kept, and it had the case's name without its result.

**How it showed.** With three copies of the case on four cores, 5 of 13 runs were `aborted`: 2 to 200 keys had the value `current` two or three times before the restore.
The two such runs that logged their retries had repeated those writes after `UNAVAILABLE`; in one, the 172 repeated keys equalled the 172 that differed. That CI failed in the same way is an inference.

**Cause.** The script's writes have no `WRITER`, so a retry after `UNAVAILABLE` can add a sibling, as the data model says. The script expected exactly one value.
Every failure was at the standby's first client writes, beside two new links. On free cores that pipeline takes 0.25 to 0.29 s, of which the cold loop computes 0.2 s, against 0.08 to 0.18 s for the primary's. So it is the first to time out.

**Fix.** `write_until_acknowledged` returns the attempts with an unknown outcome, and each excuses one surplus sibling with its key and value. The backup's value is never excused.
`delete_fails_after_restore_of_leading_stamps.py` had the same mistake. `run.py` now repeats each failed case's last lines at the end of its output.

**Tests.** Both cases of `RepeatedWriteTest` in `test_harness.py` fail if the helpers report and excuse no attempt. The case passed 4 of 4 runs beside three other cases on four cores, one of them after 163 `UNAVAILABLE` replies.

**Cost.** None; the product is unchanged.
