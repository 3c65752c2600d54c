# VE-12: The lag of two restarted nodes prolongs other nodes' values

Status: partly fixed

**Found by** the promise check, and shown again by the independent history tester (a model): values with a TTL of 5 s were read up to 27 s late.

**Cause.** Unconfirmed nodes reserve stamps 30 s ahead, and the whole range got the lag. The other nodes used those stamps after the healing. Each quick restart also set a clock back, which became a lag.

**Fix.** A lag ends at the highest stamp that the node can have issued or stored. A restart in the same boot no longer lags ([VE-11](VE-11.md)).

**Remainder.** The other nodes used the pair's stamps too, just after it stopped. If the pair's wall clocks were slow, nothing separates those values from its own, and they last longer by the lag.
A version would have to name its timeline, which changes its format; that was not built. The oracle still allows a late expiry after repeated reboots or suspensions.

**Tests.** `LaggingStampTest.lagUnderSlowClocksProlongsNoValueThatIsWrittenAfterTheJump` failed without the fix. `lagUnderSlowClocksProlongsNoValueThatOtherNodesStampedDuringTheStop` is expected to fail.
`partitioned_pair_prolongs_ttl_on_other_nodes.py` passes.

**Cost.** None.
