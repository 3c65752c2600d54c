# FE-17: The feed falls behind on overloaded nodes

Status: fixed for links and increments, and open for consumers

An audit of the documented limits (a model) found it in [the feed's entry](../change-feed.md#measurements). At a load of about 118 on 32 cores, consumers got about 150 entries a second. A lag beyond the retention gives `CURSOREXPIRED`, and a standby then copies all keys again.

**Cause.** The feed's fixer (a model) reproduced that rate in the simulator, with a random delay of each frame. A page needs at least two round trips within one deadline of 1.5 s.
A miss wastes the page and halves the next one, which does not shorten a round trip. [FE-6](FE-6.md) and [BK-45](BK-45.md) may have been part of the real run too.

| Longest delay of a frame, ms | 100 | 200 | 400 | 600 | 800 |
|---|---|---|---|---|---|
| Keys/s with the fixed deadline | 2,994 | 1,479 | 499 | 160 | 37 |
| Keys/s of a link's stream now | 2,994 | 1,479 | 666 | 424 | Over 166 |

These are single runs of 3 simulated nodes with a backlog of 25,000 keys, and the last figure is the test's bound. The simulator has no CPU cost, and the overloaded host was not tried again.

**Fix.** A link's or an increment's page gets four times the duration of its listing beyond the deadline. Consumers' timeouts no longer shrink those pages.

**Tried.** On paper, for consumers: a longer deadline, which released clients and proxies do not wait for. Keeping the page size after a slow listing, which stalls a cursor for good if the page is too large as well.
A cursor reads one page at a time and no write waits for it, so some load always outruns it. Ranges of `SLOTS` multiply its rate.

**Tests.** `ChangeFeedTest.linkKeepsItsRateWhileRoundTripsTakeHalfOfTheDeadline` fails without the fix. The same test for a consumer is expected to fail.

**Cost.** Such a page can take 7.5 s before it fails, within the link's default `--timeout`.
