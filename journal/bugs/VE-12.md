# VE-12: The lag of two restarted nodes prolongs other nodes' values

Status: fixed

**Found by** the promise check, and shown again by the independent history tester (a model): values with a TTL of 5 s were read up to 27 s late.

**Cause.** Unconfirmed nodes reserve stamps 30 s ahead, and the whole range got the lag. The other nodes used those stamps after the healing. Each quick restart also set a clock back, which became a lag.

**Fix.** A lag ends at the highest stamp that the node can have issued or stored. A restart in the same boot no longer lags ([VE-11](VE-11.md)).

The other nodes used the pair's stamps too, just after it stopped. A range had only the highest difference between stamp and wall time, which excludes their values under correct clocks alone. It now has the least as well, so a version need not name its timeline.
The field follows the state that 0.2.0 reads. A node of that release drops it, which gives the earlier, wider range. [VE-30](VE-30.md) and [VE-32](VE-32.md) were two more sources of false lags.

Offsets separate nothing if the pair's wall clocks are slow by just its lag, or pass through that error. A coordinator whose stamps may lag therefore adds 1 ms to the TTL, which is otherwise in whole seconds.
A range that has only such writes contains no other. Merges ignore that mark, so a retry gains nothing by it. A node sets it only once it has met every member with peer protocol 5, which it saves.
At first it only checked its present peers. The independent versions reviewer (a model) showed that a cut-off pair then marked a retry, which revived 58 of 100 expired values on nodes of 0.2.0.

In a large cluster a node meets few members, so the mark was not set. The simulator hid that, because each of its nodes was a seed. The horizon's reports now say whether all members are upgraded.
A write can also be the first frame between the two nodes, so a coordinator that has heard no peer since its stop sets the mark too. `LargeClusterClockTest.lagUnderClocksThatAreSlowByTheStopProlongsNoValueOfTheOtherNodes` has 120 nodes and 3 seeds, and failed until both changes were made.

**Remainder.** The pair's own values last longer if one node stops again before it is confirmed. The other nodes' values still do under such clocks if those nodes are unconfirmed too, as when a member has not returned from a reboot of all hosts, or if a member has been down since the upgrade.
The mark was built and run for that case, and fails it. A mark from the timeline id was rejected by reasoning: the replicas of a direct write would store different versions whenever their ids differ.

## Why no fix is possible

For the second stop, see [ttl-invariant.md](../ttl-invariant.md#what-cannot-be-told-apart). The other case has no proof.

**Tests.** `LaggingStampTest.lagUnderSlowClocksProlongsNoValueThatIsWrittenAfterTheJump` and `lagUnderSlowClocksProlongsNoValueThatOtherNodesStampedDuringTheStop` failed without the fix.
`lagUnderClocksThatAreSlowByTheStopProlongsNoValueOfTheOtherNodes` failed without the mark, and `retryWithTheLagMarkRevivesNoExpiredValue` without its merge rule. `DowntimeTest.rebootedNodesMarkWritesOnlyIfAllMembersWereUpgraded` covers the upgrade.
`lagProlongsNoValueOfTheOtherNodesWhileNoClockIsConfirmed` and `secondStopOfThePairProlongsNoValue` are expected to fail. `partitioned_pair_prolongs_ttl_on_other_nodes.py` passes. `clock_stops_change_expiry.py lagging-pair` showed 100 of 100 expired values on 12e41727, and passes.

**Cost.** Up to 98 more bytes in each frame while a clock is unconfirmed or a lag is known. A marked value lasts 1 ms longer.

## In 0.4.0

This supersedes the remainders and expected failures above; see [copy-age.md](../copy-age.md).

`Version.timelineTag` replaces the mark in the TTL. It names the clock that issued the stamp, so it also separates two unconfirmed groups, and `lagProlongsNoValueOfTheOtherNodesWhileNoClockIsConfirmed` passes. The tag is not hashed, which answers the objection about direct writes. No tag is set until every member is upgraded.

A second stop of both nodes is a limit, whose test is `secondStopOfThePairDoesNotCountTowardsItsOwnWrites`. The proof does not cover a second stop of only one, because the other has measured the true lag. That node now [publishes its measurement](../copy-age.md#a-lag-that-shrinks). `secondStopOfOneNodeOfThePairProlongsNoValue` failed without it.
`nodeThatKeptRunningCorrectsTheLagThatItsPartnerHasPublished` has the other order. `measurementOfOneTimelineShortensNoLagOfAnother` and `measurementErasesNoHiddenPauseOfTwoNodesOfItsTimeline` guard live values.

Concurrent lags have [separate lengths](../copy-age.md#a-lag-that-shrinks), [however many there are](../copy-age.md#any-number-of-lags). `LagSourceTest.eachOfTenLagsKeepsItsLength` failed before.

**With [one cluster clock](../cluster-clock.md).** No lag is recorded any more, so no other value is prolonged. An unconfirmed value itself expires late by the later downtime of its replicas.
