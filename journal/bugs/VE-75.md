# VE-75: A new epoch just before its deadline failed a sequence check

Status: fixed

**Found by** the simulation ([seeds 7031637 and 7037872](../simulation.md)), whose fix left the last round trip. 0.4.0 has it too.

**How it showed.** A write with a writer and a context got `OVERLOADED` beside a quorum, with half of its timeout left.

**Cause.** A new placement epoch discards the replies of the check, but its deadline stayed.

**Fix.** The check then gets half of the write's remaining time, also if it first sees the epoch at its deadline. A view that arrives after the deadline is too late, like any other reply.

**Test.** `SequenceCheckTest.checkContinuesInAnEpochThatArrivesJustBeforeItsDeadline`. Without the fix, its history got `OVERLOADED` after 750 ms.

**Cost.** Later writes of the same pipeline can wait longer for such a check, within their own deadline.
