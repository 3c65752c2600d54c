# Hints are data in a partition that the node does not own

## Problem

Four situations leave data on a node that is not a replica: a fallback took a write; a stale
coordinator wrote to a former owner; a transfer committed; a transfer was aborted. Each needs the
same guarantee, that the copy is deleted only when the replicas durably have it.

## Options

| Option | Assessment (reasoned, not measured) |
|---|---|
| A hint log for each target, replayed in order | Sequential and cheap, but a 10-minute outage of overwrites replays 60 versions of each key. The target may no longer be a replica at delivery. |
| A separate hint store, merged by key, with a target for each row | A second storage engine to make crash-safe, and the other three situations still need their own code. |
| **Store the write as any other, under its partition; ownership decides what it is** | Chosen. One store, one merge, one handoff. A node that becomes an owner already has its hints in place. |

A hint has no target. Handoff offers its metadata to every current replica, each fetches what it
lacks, and the hint is removed, if unchanged, when all have confirmed. That is stricter than "the
target and two replicas", and costs one index lookup on each replica that already has the write.

A write that reached two replicas, while the third timed out, leaves no hint. The third replica
pulls it by write time within seconds; see anti-entropy.md.
