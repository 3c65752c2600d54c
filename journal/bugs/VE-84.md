# VE-84: A report after a rollback replaced a true delivery record, and a restart that got `OK` was lost

Status: fixed

**Found by** an independent tester (a model), by reading the fix of [VE-81](VE-81.md). The simulator confirmed it. It was not run on real processes.

**How it showed.** One fallback alone stored sequence 5, and the other reported its hints delivered. Sequence 6 with a TTL ended, and sequence 4 was stored. The second fallback was then rolled back, which only the first could detect, and rejoined before it. Sequence 5 removed sequence 4.

**Cause.** `DeliveryRecords` kept the longest period of each holder and start. The period from after the rollback was longer, and `HolderCheck` then rejected it for its unchecked start. No evidence was left.

**Fix.** Invariant: a period replaces only those that it includes, in its stamps and in its unchecked starts.

**Test.** `EndedSequenceTest.restartSurvivesAnUnacknowledgedHintAfterARollbackThatOnlyItsSourceCanDetect` failed before. Its control without the rollback passed.

**Cost.** A replica keeps one more record for each restart of a holder, until that holder has heard from all its peers or the complete time passes the record. No format changes.
