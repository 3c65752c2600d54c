# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Entries describe the code at the time of writing, with its old class names.
The [manual](../docs/architecture.md) describes the present. This index lists the key decisions, and the earlier ones that each has replaced.

## Versions, time and restores

| Decision | Replaces |
|---|---|
| [Dots for writes with and without a writer](versions.md), and [dots that survive a memory snapshot](dot-tokens.md) | |
| [One merge rule](merge-rule.md) | [Restarted sequences](restarted-sequences.md), and the rules for restarts in [markers and bounds](markers-and-bounds.md), [superseded writes](superseded-writes.md) and [refusals and reads](refusals-and-reads.md) |
| [One cluster clock](cluster-clock.md) | [Receipts](pause-receipts.md), and the lags of the [stamp clock](stamp-clock.md), the [TTL invariant](ttl-invariant.md) and [copy ages](copy-age.md) |
| [A watermark that discards nothing](stamp-clock.md) | The wall time and the discards of the [first watermark](watermark.md) |
| [The only copy of a write is kept](orphaned-writes.md#040-never-discard) | The discard in the same entry |
| [Expired keys are purged while a member is absent](purge.md) | |
| [A restore is a plain merge](restore-as-merge.md) | [Origins](origins.md) for writers, which had replaced the restore rules of [backup](backup.md) |
| [The spatial index](spatial-index.md) and its live map | |
| [The change feed](change-feed.md), and [incremental backups and standbys](replication.md) | |

## Membership and recovery

| Decision | Replaces |
|---|---|
| [Placement](placement.md), [the metadata log](metadata-log.md) and [the transfer protocol](transfer-protocol.md) | |
| [Bounded holders](bounded-holders.md) | [Writing to any two reachable nodes](fallback-selection.md) |
| [In-sync replicas](in-sync-replicas.md), and [restoring the copies of an absent node](re-replication.md) | |
| [Evidence of an intact directory](disk-evidence.md) | The peers' confirmation in [catch-up](catch-up.md) |
| [The data loss check](data-loss-check.md), and [rollbacks that are revealed late](late-rollbacks.md) | The `DATA_LOSS` reports for such rollbacks in 0.4.1 |
| [Hash trees by time](anti-entropy.md), and [one repair owner per partition](partition-repair.md) | |
| [One replication stream](replication-stream.md) | The offers of single [hints](hints.md), and the separate path for [shipping runs](run-shipping.md) |
| [A starved node puts recovery first](starved-node.md) | The three windows per source, and the limits of [a starved catch-up](starved-catch-up.md) |
| [A digest of history, and the breakdown of a catch-up](catch-up-breakdown.md) | Listing whole buckets |
| [Loop slices and rate rules](background-slices.md) | The admission of steps in the [first scheduler](background-scheduler.md) |
| [The upgrade is a network partition](zone-upgrade.md) | [The rolling upgrade](rolling-upgrade.md) and its feature gates |
| [Checks before a membership change](membership-checks.md) | |

## Requests and storage

| Decision | Replaces |
|---|---|
| [One event loop](one-event-loop.md), [network batching](network-batching.md) and [cool-down](cool-down.md) | |
| [Direct requests](direct-requests.md), their [fallback](direct-fallback.md), [frames](write-frames.md) and [compression](value-compression.md) | |
| [Priorities and fair shares by flow](flow-admission.md) | |
| [Load never selects a coordinator](client-overload.md) | The changes to coordinators in [client congestion](client-congestion.md) and [client stalls](client-stalls.md) |
| [A window of flushes](flush-window.md), and reads in the packets of writes | The adaptive [flush interval](flush-policy.md) |
| [Two keys in one write](latest-key.md), [batch writes and imports](bulk-writes.md), and [the Kafka sink](kafka-sink.md) | |
| [A batch as the unit of the write path](batched-store-path.md) | |
| [The log keeps compressed values](compress-once.md) | Decompression on arrival, in [value compression](value-compression.md) |
| [The loop's interval follows the clients](pass-cost.md), and the cost of rebuilds and checkpoints | |
| [The storage engine](storage-engine.md), [a full disk](full-disk.md) and [one budget for values](value-budget.md) | |
| [Users, key patterns and the audit log](users.md), and [naming the cause of slow requests](request-log.md) | |
| [Sorted runs](sorted-runs.md) | The uncompressed [history of 0.3.0](history-steady-state.md) |

## Checks and measurements

- [The simulator](simulation.md) has [combined faults](combined-faults.md). [The oracle for one merge rule](oracle.md) replaces the oracle in both entries.
- [The promise check](promise-check.md) and [the fault tests](fault-tests.md) run real processes. [Most reproducers were deleted](deleted-reproducers.md) in favour of Java tests.
- [Where the time goes at full size](full-size.md) follows the earlier [time breakdown](time-breakdown.md) and [runs on 120 machines](scale.md). The [half-speed benchmark](half-speed-benchmark.md) imitates those machines on one host. [`runs/`](runs/) has the figures of earlier releases.
- [The one-machine targets against 0.4.1](one-machine-targets.md) has alternating runs of CPU time, latency and recovery.
- Independent tests covered [the merge rule](testers-merge-rule.md), [the write path and recovery](testers-write-path-and-recovery.md), and [compressed values and hosts](testers-compression-and-hosts.md). Another covered [users, imports and the indexer](testers-users-and-reports.md).
- [Using a whole host](hosts.md), and [several nodes in one process](shared-process.md).
- [`bugs/`](bugs/README.md) has one file for each bug, and the `changed-checks` files give the reason for each replaced test. [The second review](changed-checks-second-review.md) is the latest.
