# One budget for values

Seven bugs (ST-5 to ST-11) ended nodes with `OutOfMemoryError`, because nothing limited the value bytes that a node loaded. ST-19 and ST-23 showed the same for requests and metadata.
The invariant is now: whoever holds values reserves their bytes in `ValueBudget` first, and no path but a client's read needs all values of a key at once.

## Allocations whose size comes from stored data or a peer

| Allocation | Bound |
|---|---|
| Frames of a peer's, direct, local or range read | `CLIENT_LOAD`, until the reply is encoded |
| Frames for repair, handoff, backup and the sweep | `BACKGROUND_LOAD`, and 2 MiB for each step. A peer of 0.2.0 gets a whole key if it fits. |
| Replies to a read's first round | 8 KiB to 1 MiB each, falling with the number of reads |
| Replies to its second round | `RESULT`, the size plus one reply: one copy is held while a reply is decoded. A reply has 2 MiB at first, or the whole key from a peer of 0.2.0 ([ST-26](bugs/ST-26.md)). A reply after the deadline is decoded and dropped outside the budget, one at a time. |
| RESP results that wait for their turn, and HTTP replies | `RESULT` |
| RESP requests and HTTP bodies | `REQUEST` |
| Writes from coordinators | 32 MiB that await a lookup, and 16 MiB that await a save of the clock. They are outside the budget. |
| Fetched values | The window of each source, and the store's queue. A source of 0.2.0 can send one key of up to 160 MiB. They are outside the budget. |
| Read repairs | 1 MiB pending for each coordinator |
| Hot frames | 32 MiB, outside the budget |
| Slices of the cleaner and the scrub | About 1 MiB, one at a time |
| Replay | One commit's staged values, and the addresses of deferred deltas. It runs before any other use. |
| Batches of states: scans, lookups, collection, cleaning, corrections | `MetadataLimit` |
| Received offers | 262,144 metadata entries, and an eighth of that for each sender |
| Pages of a backup or restore | 512 KiB with their metadata, or one key of up to 2 MiB, or one part |
| Outgoing peer frames | Direct memory. Frames above 8 MiB are dropped at a fifth of it. |
| Incoming peer frames | Direct memory, 160 MiB for each connection |
| The metadata of one key | None after merges. Clients' writes stop at 1,024 entries. |
| A checkpoint's dirty entries of one hash tag | Only the state cache's size. This was not examined. |

## Decisions

**Refuse instead of queueing.** A coordinator already repeats a failed replica read until its deadline, and repair repeats a failed pull. A queue would hold requests whose senders have given up.

**The coordinator's time selects the values.** With the replica's own time, one fast clock would hide live values. The replica leaves the other values unloaded and does not mark them as expired.
If the coordinator's time has changed by the end of the read, it sees that a value is missing and asks again.

**Parts are ordinary states.** An early part has only its own versions' markers, and the last has the rest. Two other designs were rejected on paper.
With the whole vector in each part, an interrupted transfer removes a value whose successor never arrives. Staging values on disk for one atomic merge repeats all of them for one changed sibling.

**A transfer has a fixed goal.** The first version ended only when the receiver lacked at most one part of the source's current state. Three writers that replace 1 MiB each faster than a throttled
request would have kept it running forever. It now needs only a state that the source had during the transfer, and each request starts at a missing value of that state.

**`TOOLARGE` covers the oldest values only.** A context for all of them would make the user delete more than necessary, and can exceed the 64 KiB that released clients accept in an error.
Returning some siblings as a success would be a wrong answer.

**A backup gets an error at a large key.** The `weir backup` of 0.2.0 would take an empty page with a cursor for progress, and skip the key.

## The randomized test

`tools/reproducers/random_large_values.py` runs large values, 64 and 120 siblings, expiry, clients that take no replies, corruption, lost directories, pauses and stalled disks on five default nodes.
Its first run failed through a mistake in the script: the final `KV.LOCAL` was itself the first read of three corrupt values. The script now reads that node's keys before it waits for convergence.
Seeds 1, 2 and 3 then passed once each. `weir demo --rate 10000` passed on a busy host, with convergence after 57.3 of the allowed 60 s; no control was run.
