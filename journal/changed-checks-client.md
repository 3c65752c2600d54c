# Changed checks: frames and overload in the Java client

[write-frames.md](write-frames.md) and [client-overload.md](client-overload.md) explain the changes. The contract that changed is that load never selects a coordinator.

| Old check | Now | Reason |
|---|---|---|
| `DirectCommandsTest` with `DIRECT.WRITE key writer header value` | The same scenarios as frames. The empty writer and the delete with a TTL moved to `WriteFrameTest`. | The old form is gone. |
| `DirectCommandsTest.clockSampleReportsItsWaitInTheSocket` | Deleted | Only the share of direct requests used that field, and both are gone. |
| `ProxyTest`, `SecurityTest` and `refused_siblings_cause_crash_loop.py --direct` | They send the new arguments. The script's direct values are 256 bytes shorter. | A frame has at most 1 MiB. |
| `MockNode` answered each direct write | It answers a frame, and drops it if any record matches its filter. | One reply per frame |
| `CongestionControlTest`: `usesCoordinatorsWhileTheLoopIsLate…`, `settlesAtTheShareThatTheLinkCarries`, `staysDirectWhileCoordinatorsWouldWait…`, `staysDirectIfTheLoopAndThePathKeepUp…` | Deleted | They tested the share of direct requests. A client whose link cannot carry three copies now sheds. |
| Its other three tests | They assert the flush interval and the path's queue in place of that share. | The same |
| `ClientDirectTest.usesCoordinatorsWhileItsEventLoopIsShortOfTime` | `staysDirectWhileItsEventLoopIsShortOfTime` | The opposite contract |
| `ClientDirectTest.stopsDirectAttemptsWhoseFallbacksExceedTheBudget` | `undecidedWritesStopNoDirectAttempt` and `repeatsAWriteThatOverloadedReplicasRefuse…` | The suspension of 5 s is gone. Retries after a refusal for load are limited instead. |
| `ClientDirectTest.writesDirectlyAfterAnOverflow…` was expected to fail | It passes. | TI-17 |
| `ClientDirectTest.sendsCopiesBeyondTheWindowsThatOtherCopiesHaveClosed` | `pausedReplicaMissesNoWriteBeyondItsWindow` | Copies had three windows. A write now needs room in two single windows, and only its third copy passes a closed one. |
| `ClientDirectTest.readsSkipAReplicaWithABacklogOfThem`: under 128 of 192 reads | Under 200 of 400 | The window of 128 reads replaces the excess of 64. Looser in the count. |
| `ClientDirectTest.reportsSupersededOnceTheHedgeIsRefusedToo` | The mocks release all held replies in one task. | A stalled direct attempt is now replaced, not hedged. If the coordinator refuses twice without a quorum before the replicas answer, the outcome is unknown, which is true but less precise. |
| `ClientDirectTest.usesACoordinatorIfTheFallbackOfARetryRefuses` | Renamed | There is no such retry. |
| `SendWindowTest` used `getLagNanos` | `getUnreadAgeNanos`, with the same values | The method is gone. |
| `excess_cold_reads_time_out.py` was expected to fail | It passes. | CL-74 |
