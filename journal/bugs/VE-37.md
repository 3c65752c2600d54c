# VE-37: A link with a delay of over 2.5 s stalls the metadata log

Status: fixed

**Found by** a fixer (a model), by reading, and then shown on real processes. It is a regression of the fix of [VE-16](VE-16.md), and was never released.

**How it showed.** With one of three voters down and a delay of 2.7 s between the others, every command got `NO_QUORUM` for 90 s. 0.2.0 committed the first.

**Cause.** A Raft message whose stamp was 2.5 s old was dropped as that of a memory snapshot. One message cannot tell its delay from its sender's lag.

**Fix.** A round trip can. After a late message the receiver sends its clock in a request on the same connection, so a sender that lags leaves the log before it answers.
The round-trip time is then subtracted from the age of later messages. It falls to the least age since, and to 0 when a connection is lost.

Read replies keep the fixed limit, because every read's deadline is at most 1.9 s.

**Tests.** `MetadataLogTest.commitsOverALinkWhoseDelayExceedsTheStampTolerance` failed without the fix, and `MemorySnapshotTest.dropsRaftMessageOfAResumedVoter` without the drop.
`slow_link_stalls_metadata_log.py` failed on 12e41727, where its control passed, and passes.

**Cost.** One new request in peer protocol 5. A slow link hides a snapshot that is older by its delay, if the connection survives it.
