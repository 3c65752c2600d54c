# FE-26: The feed's expiry time differs from the time at which reads hide the value

Status: fixed for new entries; a known issue for those that precede the clock fault

**Found by** the independent clients tester (a model), on real processes. The expiry times are new in 0.4.1 ([FE-14](FE-14.md)).

**How it showed.** With `ttl.count_downtime=false`, a TTL of 40 s and an outage of 42 s, a new consumer dropped 100 of 100 values that `KV.GET` returned.
So it did with default settings, after writes under wall clocks that were 2 hours slow. Under fast clocks it would have kept expired values.

**Cause.** An entry had the wall time of the write plus the TTL. Reads use `ReadTime.isLive`, which depends on the stamp clock too.

**Fix.** Invariant: an entry's expiry time is within the clock skew of the time at which `isLive` ends, if all clocks run on. `ReadTime.estimateExpiryMs` bisects `isLive` itself, so the rule is written once.
Under correct clocks it returns the value's own time, which all nodes and a standby agree on.

**What remains.** An entry from before the correction or the outage keeps its time, since no key changes then.

**Tests.** Three cases of `FeedExpiryTest` failed without the fix, and so did both of `feed_expiry_time_drops_live_values.py`. `correctsAnExpiryTimeThatWasDeliveredBeforeAnOutage` is expected to fail.

**Cost.** Two more evaluations of `isLive` for each sibling with a TTL in a feed page, not measured.

## An attempt at the remainder, undone

A consumer's cursor recorded the wall time and stamp of its last page, and how long its delivered TTLs still ran. While one did, each page asked `estimateExpiryMs` about a value written at that page, and expired the cursor if the time had moved by over 30 s.
Links and backups were exempt, and a cursor without the record resumed.

| Case | Result |
|---|---|
| The expected failure | Passed |
| Steps of 5 s, or one wrong host clock | Resumed |
| An outage with default settings | Expired. It resumed once the value was dated 10 s before the page. |
| The same outage after the clocks were set back by 2 hours | **Expired** in both versions |
| All clocks wrong by 2 hours for 20 s, in either direction | **Expired**, although the delivered time was right before and after the fault |
| 100 seeds from 900000000 | 7 more failed with that expiry |

One synthetic value does not stand for those that were delivered, and a page cannot tell a clock fault from its correction. Each false expiry costs a scan of all keys, also for a consumer that ignores expiry times. Shifts below the threshold stayed wrong, too.
A fix without expiries would have to list each key with a TTL again, which no change log does.

`resumesAfterAnOutageWithDefaultSettings` and `keepsACursorAndItsExpiryTimeAcrossATemporaryClockStep` keep these cases for another attempt.

## Options with one cluster clock, rejected by reasoning

An entry's time is a prediction, and no key changes when it becomes wrong. With default settings and correct wall clocks, it now differs from reads only for an unconfirmed value whose replicas are down. The consumer then drops it after exactly its TTL, and reads show it longer.

| Option | Why not |
|---|---|
| An entry for each expiry | It is the only exact fix. It doubles the feed of a history workload, and needs work for each key where whole files are now dropped. |
| The expiry and each page's time on the stamp clock | It adds fields to RESP, HTTP, Java and the command, helps no existing consumer, and is still early for unconfirmed values and after a jump. |
| The cursor scans all keys again when the clocks' offset has moved | A step of a few seconds would delay every consumer by a full scan, and give a consumer of `NOW` all old keys. |
