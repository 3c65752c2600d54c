# TI-18: Overloaded `KV.LOCALSEQ` requests all time out, so a convergence check misses its limit

Status: fixed

**Found by.** `rolling_upgrade.py --from-0.4.0`, whose logs were lost. Its convergence checks [had been too slow before](../rolling-upgrade.md#release-041).

**How it showed.** Every step finished and no write was lost, but four concurrent runs of `weir bench verify --convergence` exited with 1.
On 6 busy cores it repeated at the first try: the first stage took 72 to 76 s of its 60, and saw no copy behind.

**Cause.** The first guess was a disk shared with another upgrade. A slow disk makes it worse, but is not needed. `LocalSequenceReader` had two faults, which 0.4.0 has too:

1. It looked keys up in the request's order, which is the order of their writes. Once the key blocks exceed their cache, each key cost one read and decoding of a block.
2. It passed up to 32,768 keys to the store's background queue, which has no deadlines. Behind more than 1.5 s of lookups every request timed out, and its lookups still ran, ahead of the retries and of repair.

**Fix.** Invariant: a request reaches the store only with half of its timeout left, and behind only as many others as have recently finished in a quarter of it. It otherwise gets `OVERLOADED`, and costs no lookup. Its keys are looked up in the store's order.
The first version ran two requests at a time. On a busy event loop, where a request mostly waits for its tasks, that would limit the rate, so the number now adapts.

The table has the first version on the data of the failed run, and one run for each cell. In the first two rows, 32 connections sent batches of 512 keys to one node.

| Measure | Before | After |
|---|---|---|
| Keys per second | 26,000 | 77,000 |
| The same, with 2 ms per disk read | 0 | 7,700 |
| First stage of the four checkers of 0.4.0, s | 72 to 76 | 24 to 27 |

The two changes were not measured separately. The checkers' other errors come from their quorum read-back, which repeats them, and are [CL-74](CL-74.md).

**Tests.** `LocalSequenceReaderTest.answersOrRefuses…` and `looksUpKeys…` failed without the fix.
`rolling_upgrade.py --from-0.4.0` passed on 413f1741 in 741 s, on 6 cores of a host with a load average of 60 to 90. The first stages of its seven checks took 8 to 18 s.

**Cost.** While the running requests wait for a stalled disk, those for cached keys are refused too.
