# FE-3: A `START` consumer never gets a restarted sequence

Status: fixed

The independent feed tester (a model) found it on real processes. `KV.GET` returned 89 keys, and the consumer had 56 with `caught_up`.

**Cause.** Quorum reads hid an early restart until the watermark passed. Log pages delivered it for that reason, but the initial scan hid it, and no entry followed.

**Fix.** Both kinds of page share their read ([FE-2](FE-2.md)). Since then, no read hides a restart.

**Tests.** `OldWriteTest.startOfTheFeedDeliversAnEarlyRestart` failed without the fix. `start_consumer_misses_restarted_sequence.py` passes.

The script required a write that reads hid at first, so it ended before its check once no read hid one. It now requires a visible restart whose old marker the watermark had not passed during the scan, which is what 0.4.0 hid.
It had 46 such keys and passed. On 0.4.0 it had 29, and the consumer lacked 30 of 96 keys.

**Cost.** That of FE-2.
