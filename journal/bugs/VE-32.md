# VE-32: One node that stops twice prolongs values

Status: fixed

**Found by** the simulation, in 2 seeds of `PARTITIONED_ROLLBACKS` that another fixer (a model) ran. With correct clocks, a value was visible 7 s after its TTL. Only one seed was traced.

**Cause.** An unconfirmed coordinator tracked its own writes although a confirmed peer had accepted their stamps. If it stopped again before its first clock sample, that whole stop became a lag.
The first guess was that the seed's plain crashes had left its peers unconfirmed. Changing that did not help the seed, but a directed test showed it as a second cause.

**Fix.** A node tracks writes only after a frame from another unconfirmed node; its own copy always follows a round trip ([VE-16](VE-16.md)). A process that restarts without a reboot or a suspension keeps its timeline and its confirmation.

**Tests.** `LaggingStampTest.secondRebootOfOneCoordinatorProlongsNoValue`, `restartedProcessAndRebootedHostProlongNoValue` and `restartedProcessStaysConfirmedUnlessItsHostWasSuspended` failed without the fix. The traced seed passes with the first change alone.

**Cost.** None.
