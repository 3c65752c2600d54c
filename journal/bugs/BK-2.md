# BK-2: The upgrade from 0.1.0 destroys a restarted sequence

Status: fixed

The independent operator tester (a model) found it on real processes. Of 232 `OK` writes, 37 had no copy left.

**Cause.** Release 0.1.0 collected both states before each merge. A migrated version had the horizon 0, so a forgotten delete that one replica still stored covered it.

**Fix.** `Format1Conversion` runs in the index migration and in the replay of format 1 records. A write that the replica's watermark had passed gets a bound below that watermark.
Any other gets its end time plus 4 s plus the grace period, without rounding. A writer's horizon is its timestamp, up to the watermark plus the grace period.
Invariant: a marker that any replica had forgotten covers no write that was accepted afterwards.

A node can stop just before it takes a step of the watermark that the other two take, and a sequence can restart while only they run. With a raised `tombstone.grace_ms`, its marker then covered that sequence.
Release 0.3.0 therefore gave a write within 200 s of the watermark at most the default grace period. That still lost the sequence if the old period was shorter than the default.
The directory does not record that period, and its complete times lag by it just as its watermark does.

Since 0.4.0 the operator supplies it as `upgrade.previous_grace_ms`. The migration uses the shorter of the two periods, and refuses to start without the setting. The 200 s rule is deleted.
Values that the migration of 0.2.0 has already removed stay lost.

**Tried.** These were reasoned about and not built. Changing the decoder would break the trees that 0.2.0 stored for rows that it migrated in place. Collecting in the migration misses a replica whose watermark is
one step lower, and bypasses the segments' byte counts. Collecting at the complete time can revive a value.

Three attempts at the remainder were built. Each passes its expected failure, and each causes a likelier wrong answer, so none was kept.

| Attempt | Test that then fails | Effect |
|---|---|---|
| A write above the watermark gets a horizon one new grace period ahead of it. | `shortTtlReplacesMigratedValueAfterRaisedGracePeriodIsLoweredAgain` | If the period is lowered again, a write with a TTL no longer replaces its predecessor. That needs no race. |
| A write within 200 s of the watermark gets the least grace period, 5 s. | `rememberedDeleteReplacesLateRetryWhileTheWatermarkIsStopped` | A late retry revives a deleted value, with default settings. |
| A write above the watermark gets a horizon at most the default grace period ahead of it. | The first test, with a period of 60 s before and afterwards | As in the first attempt, if the period is lowered again within 10 minutes. |

**Tests.** `Format1ConversionTest`. `FormatCompatibilityTest` failed on both format 1 archives without the conversion in the replay.
`upgrade_loses_restarted_sequence.py` passed twice. A run in between was inconclusive: it ended 5 s after the upgrade, while all 320 reads still failed (see the cost). The script now waits for the reads. `--default-grace` was not run.

**Cost.** One setting for the upgrade from 0.1.0. The migration rewrites every index row instead of the tagged ones; the time was not measured. If a node was a step behind, quorum reads of such a key can fail until the watermark has passed the marker.
