# FE-18: One frequently written key above 2 MiB stops the feed

Status: fixed

An independent feed tester (a model) found it on real processes, with no fault. The fixes of FE-2 and FE-14 caused it. A key had 40 siblings of 64 KB and 1,000 small writes a second, and `START` got `UNAVAILABLE` at that key.

**Cause.** A page needed the replicas to agree on the key in one batch read, and no write between that read and the point read of its values.

**Fix.** The point read also returns its state, which is delivered if it has every write of the batch read. A second batch read shows that a quorum durably holds that state or its replacement. Later writes invalidate neither condition. Increments and links use the second read too.

**Tried.** On paper, keeping values by dot across attempts. It would still starve beside a writer of large values.

**Tests.** `ChangeFeedTest.deliversAnOversizedKeyThatChangesDuringEveryRead` failed without the fix. The script is `hot_large_key_stops_feed.py`.

**Cost.** One more round trip for such a key. A write of it that only one replica has still waits for repair.
