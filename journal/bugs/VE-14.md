# VE-14: A made-up context hides later writes, or stops nodes

Status: fixed

**Found by** the independent tester of the guards (a model). A context with all counters of a coordinator's actor made 20 of 20 later `OK` writes vanish. One with the time 2^63-1 stopped three nodes.

**Cause.** The checksum of a context had no key. A format 1 time overflowed to a negative bound, which decoded as another number, so the decoder dropped a marker and a version's index was wrong.

**Fix.** Invariant: a context covers only generated dots and times that are known to be in the past.

- A context with generated dots or floors carries 8 bytes of an HMAC under the peer secret. 0.2.0 ignores them.
- Without a valid signature, the coordinator asks the owners, and one that knows those dots is enough. Contexts thus survive an upgrade and a rotation. An owner that runs 0.2.0 confirms anything, as it would accept it itself.
- The overflowing time is refused. The decoder resolves indexes before it drops markers, so the rows that 0.2.0 stored decode.

Writers' markers are not signed, because a client can write as any writer. A made-up marker with a future time stays in its key, since no floor reaches it.

**Rejected by reasoning.** A replica cannot refuse a covered dot, because a late copy of a replaced write looks the same. Verifying every context would end their sloppy quorum.

**Tests.** `ContextTest.madeUpContextThatCoversTheNextDotIsRefusedThroughAnotherCoordinator`, `unsignedContextNeedsOneReplicaAndASignedOneNeedsNone`, `KeyStateCodecTest.format1ContextWhoseBoundOverflowsIsRefused` and
`stateThatWasStoredWithAnOverflowedBoundKeepsItsValue` failed without their fixes. `context_covers_future_writes.py` and `context_time_overflow_stops_node.py` pass.
`upgrade_recovers_poisoned_keys.py` passes contexts both ways in a mixed cluster and recovers the undecodable key, also with `--kill`.
One of its runs was inconclusive, because the 0.2.0 node stopped on that key before it answered. The script now accepts that.

**Cost.** One HMAC and 11 characters for such a context, and one round trip for an unsigned one. Peer protocol 5 has a new request. A client that can read can test guesses of the peer secret offline.
Without a peer secret, anyone can compute the signature.
