# BK-42: A standby keeps a retry's expiry time

Status: fixed

**Found by.** An earlier failback check, and traced by the independent backup tester (a model).

**How it showed.** A retry was copied before its first attempt was delivered. The standby served the value for 20 s longer than the primary.

**Cause.** Copies of one write are ordered by their stamps, and a restore stamps a copy on arrival. The retry could also be above the first attempt's cover bound.

**Fix.** Imported copies are ordered by their write time. [BK-40](BK-40.md) raised the cover bound.

**Tests.** `RestartedWriterTest.standbyAdoptsExpiryTimeOfFirstAttempt` failed before, in both orders. `standby_keeps_expiry_time_of_retry.py` passes.

**Cost.** A standby's replicas of 0.4.0 and 0.4.1 can select different copies until its upgrade ends.
