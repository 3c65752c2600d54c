# CL-61: After the round trip rises, a Java client refuses half of its writes

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** The round trip rose from under 1 ms to 150 ms. 30 s later, 44% and 61% of the writes still failed, while a new client failed almost none.

**Cause.** `NodeHealth` kept the lowest latency ever seen. The send window then measured less than one round trip and never grew, and no `PING` was in time.

**Fix.** `PathDelay` raises every node's round trip once all nodes have answered late for a second.

A plain windowed minimum was rejected. In an overload, the latency is the window's own queue of 50 ms plus two round trips, so the estimate would double in each period. The rise is therefore a trial, which is withdrawn if the latency then rises by half.

The first version waited 20 s after a failed trial. With other load on its cores, the script still saw refusals 25 s after the rise, probably after such a trial. The backoff now starts at 1 s and doubles up to 16 s.

**Tests.** `RoundTripSamplerTest.followsALastingRiseOfAllRoundTripsAndItsEnd` failed without the fix, and `doesNotFollowTheQueueThatItsOwnWindowCauses` models the overload. `latency_increase_throttles_java_client.py` passes, although most writes of the first 10 s after the rise are still refused. One run that shared its cores with two other clusters was inconclusive, since a new client failed too.

**Cost.** In a sustained overload of all nodes, a trial triples the windows for about a second in every 18. Not measured on real processes.
