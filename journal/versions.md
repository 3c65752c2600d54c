# Versions: dots for writes with and without a writer

## Problem

Vehicles must replace their own previous report with no read, through any coordinator, with retries.
Dispatchers resolve siblings with a context. A write with no writer needs exactly one dot, which no
disk or paused node can delay; a context must never cover a dot that its reader did not see; and a
long read-modify-write chain must keep small metadata.

## Dots for writes without a writer

All options were reasoned about; only the chosen one was built.

| Option | Why not |
|---|---|
| A replica assigns the dot after reading the key (Riak) | The replica's disk is on the critical path, and a retry on another replica makes a second dot. |
| A replica reserves a counter in memory, hedged to another | One more round trip, and a rule for the unused answer. |
| Derive the dot from the context: same actor, sequence + 1, random digest | First guess, and wrong. Two clients that read sequence 5 both write 6. One reads only its own 6 and writes 7, which covers the other's 6 unseen. |
| One counter per coordinator for all keys | Exact ranges get a gap for every write to another key, so a chain grows by one range per write. |
| **One counter per key in the coordinator's memory; a new random actor whenever the counter is missing** | Chosen. No disk and no message. Restart, rollback and eviction all take the same path, so a dot cannot be reused. |

The cost of the choice: a chain over many coordinators, or one slower than the eviction from the
16,384-entry table, gains an actor per write. The watermark bounds that. Each vector entry records
when a write last created or replaced one of its dots, and is dropped once the watermark has passed
that time and the actor has no version left. Tests: a 5,000-step chain through one coordinator
encodes in under 48 bytes; a chain with a new actor on every step levels off at the number of
writes above the watermark.

A first version stamped an entry with the time of its own last write. That is too early: a replica
that has not yet seen the replacing write would keep the replaced value for good, once the others
had dropped the entry. Stamping every entry of a context with the write's time is safe, but then a
chain refreshes all entries forever. So the token marks the entries that still had a version, and
only those get the write's time.

## Writer dots

The digest covers the value, the operation and the context. Without the context, two retries with
different contexts could each replace the other's write and leave the key with no version.

Equal dots keep the earliest timestamp and its expiry. The latest would extend a TTL on each retry,
and a retry is promised to change nothing.

## Deletes and expiry

A delete is a version with a dot, and an expired value stays as a version without bytes. So expiry
changes no hash, and replicas that free a value at different moments do not diverge.

Wrong guess: equal version sets mean converged replicas. A replica that missed a context write, but
got a later write of the same writer, has the same versions and lacks the knowledge that replaces a
third replica's sibling. Hash trees therefore cover the vector too.
