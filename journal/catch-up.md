# When a returning node counts for reads

The rule that peers confirm an intact disk was later found unsafe, and [disk-evidence.md](disk-evidence.md) replaces it.

## Problem

A read merges two replicas, so it sees an acknowledged write only if each replica still holds what it
acknowledged. A node cannot tell from its own disk whether that disk is old, and an empty one looks
like a new cluster's.

## Options

All were reasoned about; the chosen one is tested in the simulator (`CatchUpTest`).

| Option | Assessment |
|---|---|
| Always sync from both other replicas first | Safe with no further state. But a restart while one other replica is down stops reads, although nothing was lost. |
| Trust a disk that opens cleanly | An old disk answers wrongly. |
| Peers remember the log position; trust the disk if none remembers a later one | Fast, but their memory is up to 1 s old, and 5 s after their own restart. A small rollback passes. |
| **Sync first; use the peers' memory when a replica is unusable, a sync fails or 5 s have passed** | Chosen. While both others are up, reads have a quorum without this node, so the wait costs nothing. The small rollback matters only with a second fault or a long sync. |

The position could be checked exactly by carrying it on every write reply and saving it before the
acknowledgement. That puts a second sync on the write path, and was rejected.

## Details that each close a hole

| Hole | Rule |
|---|---|
| A rolled-back node appends past the remembered position. | The check uses the position found at start. A peer answers with what an earlier incarnation reported. |
| It restarts again before or after the check, now with a newer incarnation than anyone remembers. | Saved flags name the incarnation that set them, and count only if the store recovered that one. No write is needed to invalidate them. |
| A write that the lost disk acknowledged reaches its second replica after the sync began. | Only a sync that begins 2 s after the start counts. A first start, which both other replicas confirm, skips the wait, so a new cluster serves reads within 1 s. |
| A peer that lost its own disk "remembers nothing later". | Only peers that remember an earlier process are witnesses. |
| An old view names replicas that have deleted their copies. | Each source must be an owner, at the same placement epoch at both ends of the sync. |

## Wrong at first

The SPIN model of the transfer protocol found two errors in the first version, each of which needs a
lost disk during a transfer:

- A wiped replica can learn the fenced view after the transfer has committed. A write acknowledged
  by it and the target is then on neither of the two old replicas that it synced from. The target of
  a fenced transfer is now a source too.
- The flag was set in the latest view, which may not be durable. A crash could leave the flag with an
  older view. It is now set only when the placement is durable.

## Do the tests notice?

Removing the 2 s wait, the rollback comparison or the incarnation in the flags each fails at least
one test in `CatchUpTest`.
