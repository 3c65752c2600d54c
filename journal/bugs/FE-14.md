# FE-14: A consumer keeps values that have expired or were lost

Status: fixed

An audit of the documented limits (a model) found it. A live map showed an expired vehicle for ever. On real processes of 0.4.0, a consumer had `caught_up` and 100 keys after a `DATA_LOSS`, and `KV.GET` returned none.

**Cause.** No state changes at an expiry, at a loss, or when an unacknowledged write is lost with its only disk, so no log has an entry.

**Fix.** Three parts:

- An entry has each sibling's expiry time: always over HTTP, and with `WITHEXPIRY` over RESP, because released clients unpack two elements. The Java client sends the option, and repeats the request without it if a node of 0.4.0 refuses. Both example consumers use the time.
- A listing has the stamp of its slots' latest loss, and a cursor that of the latest loss before its start. A later loss gives `CURSOREXPIRED`. The cursor keeps the stamp as a component of no node, which 0.4.0 ignores.
- `WriteBack` stores a state on a quorum before it is delivered. If full replicas refuse it, two disks of any nodes suffice.

**Tried.** Read repair needed no new message, but it has the scheduler's lowest priority, and a hot key would hold each page behind recovery. It serves only until the upgrade has finished. The first version wrote back only the replicas' writes, and left a hint on one disk.

**Tests.** `ChangeFeedTest.expiresOnlyTheCursorsThatPrecedeADataLoss`, `deliveredWriteSurvivesTheLossOfItsFirstDisk`, `deliveredHintSurvivesTheLossOfItsOnlyDisk` and `ChangeFeedCommandTest.reportsTheExpiryTimeOfEachSibling` failed without the fix.
`consumer_keeps_expired_and_lost_values.py` fails on 0.4.0 and passes. The simulator no longer excuses a consumer with a lost unacknowledged write.

**Cost.** A page with a write that one replica has waits for a sync of a second one. That caused [FE-19](FE-19.md). A key above 2 MiB waits for repair instead.
After a loss, an increment fails and a link copies all keys again. The loss stamp and message 127 need protocol 7.
A write below the watermark that only a hint or a replica in catch-up has is delivered without a write-back, because its replacement may be collected.

## Old writes on one disk

**Fix.** The feed now omits a copy that does not count if it has such a write, as a quorum read does. Each replica that accepts the write lists it then. `ChangeFeedTest.consumerAgreesWithReadsAfterTheLossOfAnOldHint` was an expected failure, and passes.

**Cost.** The other writes of that key on that copy also wait for a replica that counts.
