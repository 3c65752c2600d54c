# ME-53: No read shows the writes of two processes that were replaced by force

Status: fixed

**Found by** the audit of limits (a model), as the remainder of [ME-4](ME-4.md).

**How it showed.** Two replicas behind a partition were replaced with `--accept-data-loss`, and acknowledged writes. After the network had healed, no quorum read showed them.

**Cause.** A process at an unrecorded address exchanges no repair message, because it may run on a copied directory. Members also refused its handshake while they were connected to its successor, so it could go on acknowledging writes after the network had healed.

**Fix.** Invariant: a process that lost its name without the data loss check offers all its data to the owners, and no other unrecorded process does.

- The replacement lists the former address in the view.
- Members connect such a process under `NAME@HOST:PORT` instead of refusing it. They accept only view gossip, the stamp state and the handoff from that id.
- Once it has the view, it acknowledges nothing, and `DisplacedHandoff` offers each partition to its replicas. They fetch as they do hints, and a backfill passes the writes on to the successor, which the process cannot reach.

| Rejected by reasoning | Why |
|---|---|
| The process saves that it was replaced. | A copied cluster's process could conclude that too, and would merge its data into the original. |
| Members dial the former address. | A copied cluster would dial its original. |
| Treat the id as any unrecorded peer. | The refused handshake is what keeps a copy from displacing a working member. |
| Let the process answer the ordinary fetch. | Its answer could complete a sync that began with the member. |

**Tests.** `ClonedDiskTest.originalsThatWereReplacedByForceHandOffTheirWrites` was the expected failure. `replacedOriginalHandsOffAfterItsRestartWhileAnOwnerIsDown` has a key of 10 MiB, and `copyAtAnotherAddressHandsOffNothingBesideADisplacedProcess` is the control.
`PeerNetworkTest.displacedProcessUsesItsProcessIdOnlyBesideItsSuccessor` and `replaced_originals_keep_their_writes.py` cover the real transport.

**Cost.** The view has the new field `displacedProcesses`, with up to 64 addresses, and there are three new requests. Release 0.4.0 ignores all of them, and did not record its replacements: `node replace` back to those processes recovers their writes.
A replaced directory that starts again at its address is now merged like any old disk, with the limit of [ME-1](ME-1.md). A node that was banned still hands off nothing.
