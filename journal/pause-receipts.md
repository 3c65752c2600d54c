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
| A node saves its receipts once a peer has been silent for 1 s (`ReceiptArchive`). They count after a restart in the same boot. After a jump they need a peer that was sampled before it and has not jumped. | `valueExpiresAlthoughItsRunningReplicaRestartsDuringThePause`, `valueExpiresAlthoughRunningHostsRebootInTurnDuringThePause`, `savedReceiptOfALaggingClockDatesNoWrite` |
| Each published range has its own id, and a final measurement of 0 withdraws it. | `lateReceiptWithdrawsAPublishedLag` |
| A write lags by the jumps until the clock was next shown correct (`JumpHistory`). This replaces the gaps between pauses, and the rule that joined the parts of a jump. | `eachOfTwoPausesHasItsOwnLength` |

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
| A starting node bounds the lag of its last stored writes by its start time | Not built. It is sound, but a start beside a silent peer would scan 7 s of writes, and the limits of the receipts would stay. |
| A starting node takes the last seconds of its store as receipts | It knows the time of its crash only to 3 s, and not at all if its saves stalled. A repaired lagging write could be among them. |
| A lag lists the lagging writes by hash | A pair that stays cut off adds 8 bytes for each write to the saved and exchanged clock state, for a whole TTL. |

**Failed: silent replicas in the tag.** In df1077cf, a direct write's tag marked the replicas that its recipient had not heard for 1 s. That separated running from lagging replicas, but two lagging ones that did not hear each other built different tags.
One reported its jump and restarted, and the other published a lag for its own tag only. Quorum reads then hid an `OK` value 16 s into a TTL of 30 s. An independent reviewer (a model) found that, and `laggingDirectWriteIsLiveIfOnlyOneRecipientPublishesItsLag` failed until the marks were deleted.
A report that lists its sender's marks, so that the partner publishes ranges for them too, was not built.

**Wrong guess.** Saved receipts first failed after every reboot. The guard against a copied directory compared whole descriptors, which include the boot id, so a rebooted peer's answers never counted. It now compares addresses.

## Cost

Each silence of a peer, also after an ordinary crash, makes a node save 16 bytes for each such write of 5 s, in at most 32 blobs, one at a time.
A batch of 30,000 writes first took 23 to 28 ms of the event loop's CPU time, on its first use in each of three JVMs. Copying whole arrays takes 1.4 to 2.3 ms.

A version with a TTL has 4 more bytes, and a heartbeat 16. Each such write costs its replicas one hash and 16 bytes of heap for 2.5 s. The log keeps at most 16 MiB of entries,
and the earlier jumps of a report about as much again. With a member down, a check that cannot date a write now always takes its 2 s. The effect on throughput was not measured.
