# VE-12: The lag of two restarted nodes prolongs other nodes' values

Status: partly fixed

**Found by** the promise check, and shown again by the independent history tester (a model): values with a TTL of 5 s were read up to 27 s late.

**Cause.** Unconfirmed nodes reserve stamps 30 s ahead, and the whole range got the lag. The other nodes used those stamps after the healing. Each quick restart also set a clock back, which became a lag.

**Fix.** A lag ends at the highest stamp that the node can have issued or stored. A restart in the same boot no longer lags ([VE-11](VE-11.md)).

The other nodes used the pair's stamps too, just after it stopped. A range had only the highest difference between stamp and wall time, which excludes their values under correct clocks alone. It now has the least as well, so a version need not name its timeline.
The field follows the state that 0.2.0 reads. A node of that release drops it, which gives the earlier, wider range. [VE-30](VE-30.md) and [VE-32](VE-32.md) were two more sources of false lags.

**Remainder.** Values still last longer if the pair's wall clocks are slow by just its lag, or pass through that error, or if a node stops again before it is confirmed. Ranges merge into one, so values that were written between two such faults can be affected too.

## Why no fix is possible

For the second stop, see [ttl-invariant.md](../ttl-invariant.md#what-cannot-be-told-apart). The other cases have no proof: a timeline id in each version would separate them. That changes the storage, peer and backup formats, and was not built.

**Tests.** `LaggingStampTest.lagUnderSlowClocksProlongsNoValueThatIsWrittenAfterTheJump` and `lagUnderSlowClocksProlongsNoValueThatOtherNodesStampedDuringTheStop` failed without the fix.
`lagUnderClocksThatAreSlowByTheStopProlongsNoValueOfTheOtherNodes` and `secondStopOfThePairProlongsNoValue` are expected to fail. `partitioned_pair_prolongs_ttl_on_other_nodes.py` passes.

**Cost.** Up to 96 more bytes in each frame while a clock is unconfirmed or a lag is known.
