# Generated dots that survive a memory snapshot

## Problem

A write without a writer gets its dot from a counter in the coordinator's memory. A snapshot restores the counter, the random numbers and both clocks,
so the next write gets a dot that is in use. If a node that lacks the first write stores the second, one is lost ([VE-16](bugs/VE-16.md)).
That entry called a fix impossible, because the nodes that remain have the same state as after a pause. The wrong step was to assume that they must keep the actor in both histories.

## Options

| Option | Outcome |
|---|---|
| A new actor for each write | Built earlier. A key reached its metadata limit with valid appends. |
| A digest in each dot, with the last 64 in each range | Reasoned. It changes stored states, hashes and contexts, and adds up to 512 bytes to each range. It still loses a write after 64 replaced ones, and merges two appends of equal bytes. |
| **A peer redeems a single-use token before a batch of dots is used** | Chosen. No stored format changes. [Witnesses](#witnesses) supersede the single peer. |

A generator belongs to a session with one peer on another host. Writes take their dots, the peer exchanges the session's token for a new one, and only then
are the writes sent. A process that has used a dot since its snapshot therefore holds a spent token. It then derives new actors from the peer's random number.
It does the same if the peer is gone, so an actor changes when a peer fails, not with each write. The response repeats a digest of the batch, because a snapshot also restores call ids.

## Which histories each design closes

| History | Digests (reasoned) | Tokens |
|---|---|---|
| One node resumes, after 1 to 64 writes of the key | No loss | No loss (`GeneratedDotTest`) |
| One node resumes, after 200 replaced writes | Loss | No loss (`GeneratedDotTest`) |
| One node resumes, and its session's peer is down | No loss | No loss (`GeneratedDotTest`) |
| The coordinator and its session's peer both resume from before the same exchange | No loss up to 64 writes | **Loss is possible**, as in 0.3.0 |

The last row first counted as a limit, since two disks are rolled back. That was wrong: neither need be a disk of the lost write, so promise 1 covers it, and [witnesses](#witnesses) close it.
The two nodes equal two that have paused, so no check between them can help. The older defences remain for it:
a running node refuses a stamp that lags by 2.5 s, and a replica that holds the dot says so. Either renews all actors.

## Cost with one peer

A write without a writer waits for one more round trip, which touches no disk, and for two if an exchange is in flight. Fifty concurrent writes took two exchanges.
Writes with a writer are unchanged. In the simulator, a peer that is paused, killed, cut off or stalled delays one write by under 30 ms, and the next takes under 8 ms.
Until every member runs 0.4.0, dots are not confirmed.

## Witnesses

The single peer need not hold the write, so promise 1 did not follow from the token. These options were compared:

| Option | Outcome |
|---|---|
| Digests in place of tokens | Reasoned. One resumed node loses a write after 64 replaced ones. |
| Digests beside tokens | Reasoned. Two resumed nodes still do. The ranges that cover expired and refused counters have no digests, and every context must carry the window, or its merge erases it. |
| A new dot when a write needs a node that did not confirm it | Reasoned. A context that saw the first copy does not replace the second, so a replaced value returns after an ordinary fault. |
| The first five usable nodes confirm | Built. A node with a stalled or full disk redeems tokens, and the cap on cool-downs keeps it usable. With most disks failed, writes still failed a second later, also when the choice used failed probes or recent durable replies. |
| **All replicas and fallbacks that answer confirm, and only their copies count** | Chosen (`WitnessSelector`). No stored format changes. |

**Invariant.** An acknowledged dot is reused only if both nodes that acknowledged it are rolled back.

An actor belongs to one set of sessions, whose random ids are part of its id. Each of its dots is confirmed by every session of the set, after it was generated.
Let a write be acknowledged by A and B, and let A keep its memory or restart. If A is the coordinator, its counters do not return. Otherwise A has spent or forgotten the token of any snapshot from before that dot.
The resumed coordinator then gets a new session id from A, or leaves A out. Both give another set, and so another actor.

**Cost.** Each batch takes up to seven exchanges in parallel instead of one (two on three nodes), and waits for the slowest. Writes with a writer take none.
A peer that is later than the hedge delay is left out, and measured again after a second. That adds an actor and a gap to the keys in flight.
A write gets `UNAVAILABLE` if a node that was left out is the only one that could store its second copy. It therefore waits for a slow but usable node, for up to 200 ms, if the others have no spare or no quorum.

## When all peers are slow

`SlowHostIT` failed once on an overloaded host: none of its 100 writes without a writer had a confirmed dot by its deadline. The hedge delay is at most 200 ms, so peers with round trips around
that bound left and joined the set in turn, and each change restarted the confirmation. A witness is now late after three times the median latency, up to half of the request timeout (`SlowDotQuorumTest`).

Failed writes of 400 in the simulator, one seed, from the moment at which each frame gets a uniform random delay. No write with a writer failed.

| Delay per frame | Nodes | Before | After |
|---|---|---|---|
| 0 to 200 ms | 4 | 13 | 0 |
| 0 to 200 ms | 8 | 164 | 20 |
| 0 to 300 ms | 4 | 17 | 2 |
| 0 to 300 ms | 8 | 189 | 106 |

Such a write still takes up to three round trips in sequence, two of them with the slowest witness, and the median needs time to follow.
