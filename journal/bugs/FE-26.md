# FE-26: The feed's expiry time differs from the time at which reads hide the value

Status: fixed for new entries; a known issue for those that precede the clock fault

**Found by** the independent clients tester (a model), on real processes. The expiry times are new in 0.4.1 ([FE-14](FE-14.md)).

**How it showed.** With `ttl.count_downtime=false`, a TTL of 40 s and an outage of 42 s, a new consumer dropped 100 of 100 values that `KV.GET` returned.
So it did with default settings, after writes under wall clocks that were 2 hours slow. Under fast clocks it would have kept expired values.

**Cause.** An entry had the wall time of the write plus the TTL. Reads use `ReadTime.isLive`, which depends on the stamp clock too.

**Fix.** Invariant: an entry's expiry time is within the clock skew of the time at which `isLive` ends, if all clocks run on. `ReadTime.estimateExpiryMs` bisects `isLive` itself, so the rule is written once.
Under correct clocks it returns the value's own time, which all nodes and a standby agree on.

**What remains.** An entry from before the correction or the outage keeps its time, since no key changes then. Expiring every cursor when wall time moves against the stamp clock would fix that. It was not tried:
it would also restart each link and backup chain, unless their cursors were told apart, and it needs the offset in the cursor.

**Tests.** Three cases of `FeedExpiryTest` failed without the fix, and so did both of `feed_expiry_time_drops_live_values.py`. `correctsAnExpiryTimeThatWasDeliveredBeforeAnOutage` is expected to fail.

**Cost.** Two more evaluations of `isLive` for each sibling with a TTL in a feed page, not measured.
