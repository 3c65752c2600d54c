# Receipts date the writes around a hidden pause

## Problem

After a pause of both clocks, a node sees only a jump, and not which of its writes preceded the pause ([VE-41](bugs/VE-41.md)). The lag therefore covered every stamp since 2.5 s before
the last clock sample, and other nodes' values with those stamps too. Two pauses shared the sum of their lengths, and a lag could not be withdrawn.

## Design

**A write is excluded from the lag only if a clock that has not jumped since shows that its stamp was on time.**

| Part | Test in `HiddenPauseExpiryTest` |
|---|---|
| Each value with a TTL has the tag of its coordinator, and a lag names tags. A direct write has a tag from its replicas and fallback. | `valuesOfRunningNodesWithTheStampsOfLaggingOnesExpire` |
| Each node keeps a hash of the writes that arrived within 1 s of its clock (`ReceiptLog`), for 2.5 s around the present and around each peer's last heartbeat. A node fetches these receipts after a jump. | `directWriteThatARunningReplicaReceivedExpires`, `directWriteBetweenTwoWithoutAReceiptExpires` |
| A receipt also dates the earlier writes of the same coordinator. | `receiptOfALaterWriteDatesAnEarlierOneOfTheSameCoordinator` |
| A heartbeat has a stamp and a nonce. Its receipt dates all that its sender had stored, and the sender passes that on to its partner. | `heartbeatOfEitherNodeDatesAWriteThatOnlyThePairStored` |
| A range excludes dated writes by a 64-bit fingerprint that includes the key. A mismatch only keeps the lag. The first form had 20 bits and no key. | `valueWithTheStampAndTagOfAnUndatedOneExpires`, `reportThatIsDatedInOnlyOneOfTwoKeysExpiresThere` |
| Peers' receipts are exclusions too. | `directWriteThatThePairNeverReceivedExpires` |
| Each published range has its own id, and a final measurement of 0 withdraws it. | `lateReceiptWithdrawsAPublishedLag` |
| A write lags by the jumps until the clock was next shown correct (`JumpHistory`). This replaces the gaps between pauses, and the rule that joined the parts of a jump. | `eachOfTwoPausesHasItsOwnLength` |

## Arrivals

**A value expires at most its TTL after it arrived at any recipient, by a clock that is shown not to have lagged.**

| Part | Test in `HiddenPauseExpiryTest` |
|---|---|
| A *period* of a stamp clock ends with a jump or a reboot. Each recipient stores its period's id and the write's delay in the version (`Arrival`). | `valueExpiresAlthoughItsRunningReplicaRestartsAsThePauseStarts` |
| A node that learns of a jump adds a `ClockProof` to the lag for each of its periods. Reads apply it to every copy with such an arrival, so the lag does not grow with the writes. | `laterDirectWriteThatThePairNeverReceivedExpires` |
| An ended period is verified through its saved comparisons with other clocks (`ClockPeriods`). | `valueExpiresAlthoughRunningHostsRebootInTurnDuringThePause`, `savedReceiptOfALaggingClockDatesNoWrite` |
| Beyond those, it lagged by at most the node's later jumps. | `rebootOfTheRunningReplicaLimitsTheLagToItsDowntime` |
| A node sends each proven arrival to the key's other owners (`ArrivalForwarder`), and repeats that after a restart. | `valueExpiresIfItsRunningReplicaReturnsAfterThePairHasRestarted` |

Receipts in memory stay. They act before the lag is published, whereas a proof follows with the next clock sample, and forwarding with a scan. They also date writes that only the pair stored.

**Replaced: saved receipts.** Until afd9cc06, a node wrote its receipts to up to 32 blobs whenever a peer was silent for 1 s. That left the first 1.4 s and the bounds open, and cost a save after every crash of a peer.
A batch of 30,000 writes first took 23 to 28 ms of the event loop, and 1.4 to 2.3 ms once whole arrays were copied.

| Option, rejected by reasoning | Objection |
|---|---|
| One bit for "arrived on time" | Repair would carry a lagging node's bit to a correct one. An id is true on every node. |
| A running node retags its copy as exempt, and repair spreads that | The node may lag itself, by less, and an exemption cannot be withdrawn. Trees would differ below the watermark. |
| Running nodes add fingerprints from their stores to the lag | 8 bytes for each write in the exchanged clock state, without a bound. |
| A peer proves the period of a node that it sampled | A memory snapshot repeats those readings under the same id. |

## Options

These were rejected by reasoning. [copy-age.md](copy-age.md#left-open) has seven earlier ones.

| Option | Objection |
|---|---|
| A peer reports the highest stamp that it received on time | A memory snapshot repeats those stamps. A hash or a nonce counts only if the node finds it in its own memory. |
| A receipt of a direct write dates all lower stamps | A client's estimate of a paused clock advances for 1.5 s. |
| Each replica gives a direct write its own tag | If one of the two reboots before it learns of the other's report, no lag covers its copy. |
| The tag names a direct write's recipients | A secondary's request does not list them. |
| Tags only while a peer is silent | No node notices a pause at once. |
| Publish the whole lag at once, and withdraw most of it | Expired values would reappear on the running nodes. |
| A node vouches for each stored version that is under no known lag | Until the second node reports, the first publishes no lag, and repair spreads its lagging writes. A store has also freed the values whose TTL is shorter than the pause. |
| A starting node takes the last seconds of its store as receipts | It knows the time of its crash only to 3 s, and not at all if its saves stalled. A repaired lagging write could be among them. |
| A lag lists the lagging writes by hash | A pair that stays cut off adds 8 bytes for each write to the saved and exchanged clock state, for a whole TTL. |

**Failed: silent replicas in the tag.** In df1077cf, a direct write's tag marked the replicas that its recipient had not heard for 1 s. That separated running from lagging replicas, but two lagging ones that did not hear each other built different tags.
One reported its jump and restarted, and the other published a lag for its own tag only. Quorum reads then hid an `OK` value 16 s into a TTL of 30 s. An independent reviewer (a model) found that, and `laggingDirectWriteIsLiveIfOnlyOneRecipientPublishesItsLag` failed until the marks were deleted.
A report that lists its sender's marks, so that the partner publishes ranges for them too, was not built.

**Wrong guess.** Saved receipts first failed after every reboot. The guard against a copied directory compared whole descriptors, which include the boot id, so a rebooted peer's answers never counted. It now compares addresses.

## Cost

A version with a TTL has 12 more bytes before compression, and a heartbeat 16. Each such write costs its replicas one hash and 16 bytes of heap for 2.5 s. The log keeps at most 16 MiB of entries,
and the earlier jumps of a report about as much again. With a member down, a check that cannot date a write now always takes its 2 s. The effect on throughput was not measured.
