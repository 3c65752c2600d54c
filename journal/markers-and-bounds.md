# Markers and bounds: collection that no client can observe

## The problem

About 27 of the first 73 bugs were in collection, and each was closed by one more rule. The release still lost
acknowledged writes and revived deleted values. All cases had one of two causes.

1. **Weir forgot a delete while a copy of the deleted value could still be live.** To keep that copy from returning,
   replicas discarded whatever was old and unknown: the seal, the adoption and the sweep. Any error in "old" (a clock, a
   hint whose age was misjudged, a crash between two blob writes) then discarded an acknowledged write.
2. **Whether a marker replaced a lower sequence depended on whether the replica still held it.** Replicas collect at
   different moments, so two acknowledged a write that the third later replaced.

## Options

| Option | Why not, or why |
|---|---|
| The client supplies the time | It changes the API, and refuses late reports. |
| Bounds compared with the write's stamp, keeping seal and sweep | It fixes cause 2 only. Two nodes that restart in isolation have a stamp clock that lags by their outage, so their delete would not replace an earlier write from the other side. |
| Never collect | History leaves 250 million rows per node for each TTL period. |
| One entry per writer with the highest sequence and the highest bound | It is not associative: whether a restarted sequence survives depends on the order of merges. |
| A permanent marker for every delete | It is simple, but deleting expiring history would leave rows for ever. |
| **Each write is remembered until its own bound, compared with the later write's horizon** | Chosen. |

## The rules

- A write's *bound* is its stamp plus TTL plus grace, and infinite for a value without a TTL. A replaced write stays as a
  marker while its bound exceeds those of all later positions. A copy of a forgotten write has therefore expired, so
  an old disk or a late hint is simply merged. Nothing is discarded for its age, and the seal, adoption and sweep are gone.
- A marker covers a version only if the version's *horizon* is at most the bound. The horizon is a time that every member
  has passed ([stamp-clock.md](stamp-clock.md)), so a write that is later in real time always has a bound above it, whatever
  the clocks do. Both numbers are replicated and hashed.
- Collection drops what is below the watermark, which is below the horizon of every write that can still arrive.
  At first it needed the wall clock's agreement too. One seed in 3,000 then revived a replaced value: written under fast clocks, it stayed live
  past its bound, its marker was collected, and an old copy returned. Now a value ends at its bound, for reads too. The price: if most clocks
  are fast at the first start after the upgrade from format 1, older values with a TTL end that much early, as they would have in format 1.
- Markers are vector entries, not versions. As versions they would sit in old time buckets, which have no write-time rows. A key
  instead keeps its version with the highest bound while it has any marker, and the tree term of that version covers the vector.

[orphaned-writes.md](orphaned-writes.md) has the one value that an old disk must not merge.

## Keeping metadata bounded

Permanent markers would grow without limit in a read-modify-write chain, because a coordinator that has evicted a
key's counter uses a new actor.

The first idea was to fold old entries into a per-key floor during collection. It has a loss: an unacknowledged write on a restored
disk falls under the floor, while its context still removes the acknowledged value that it replaced. So the floor is made by
the *read* and carried by its context. It then covers exactly what that reader saw, and every replica applies it in the same write.

A stream of `KV.PUT k v TTL 1` collected 30,000 expired versions in the grace period and stalled the node. Dropping them in the
merge by the newest version's clock is not associative, and trusts a clock. The coordinator knows from its own monotonic time
which of its earlier dots have expired, so its next write replaces them. At 50 writes/s the key stays within 101 entries.
Every other way to grow a key meets the limit of 1,024 entries.

A context leaves out the values that its read hid as expired. Otherwise a fast wall clock lets a write replace a live value unseen.

## Evidence, and what it found

`CollectionModelTest` runs one key with hints, restored snapshots, old contexts, retries, falling sequences and mixed TTLs beside
a reference that never collects. Answers and visible values must be equal after each of 80 steps.

It found one order dependence at seed 89, which has nothing to do with collection. Take three copies of one write with a TTL: the
original, a retry just before its bound, and a retry just after. If the third meets the first before the second does, it is a new
write and is visible for its TTL. In any other order all three are one write that has expired. Replicas converge either way, and both
outcomes are valid for a write that is repeated after it has expired. Two ways to remove it were rejected: letting the latest copy
win makes every retry extend the TTL, and keeping both copies needs two versions with one dot. The model repeats each request once.

Seed 123,238 left a key with permanent markers and no version, which had no tree term, so a new replica would not have received the
markers. Such a key now has a term in its leaf. Fuzzing commands against the real store showed that a made-up context can cover the dot that its own
write is about to get; the coordinator refuses that with `BADCONTEXT`.

The horizon alone was not enough to admit a restarted sequence. An attempt just before the bound can sit on one node; merged with the old
marker, it becomes a marker itself and replaces the retry that got `OK` just after the bound. A replica therefore refuses the restart until its
*watermark* has passed the bound, when it holds every earlier attempt.

## Format 1

The decoder reads format 1 states in place. The first plan gave every replaced write a permanent marker, since that format does
not say whether it had a TTL. That loses a write: a tombstone that one replica had not yet collected would become permanent there
alone, and later replace a restarted sequence that the other two had acknowledged. Writes that were already replaced keep a finite bound.

## A floor between a marker and its retry

The model never has 256 writers, so it makes no writer floor. A retry with a longer TTL and the same rounded bound keeps the
original's marker, but its own later timestamp. A floor between the two dropped the marker and kept the version, and the node
stopped on a state that it could not encode. Giving the marker the later timestamp would make every retry change the state, so
the merge drops a version together with its actor. A property test now merges retries and arbitrary contexts, and encodes each result.

## A context without a version

One seed in about 100,000 did not converge. Two replicas acknowledged a superseded write before its lookup, and the third missed it. The merge
dropped the write's version but kept its context, which replaced a sibling. All remaining versions were below the watermark, so no compared
time bucket changed, and the third replica kept the sibling. A hint can deliver such a write too, because a fallback does not know the higher sequence.

The invariant is that a write which replaces a value leaves a version at its timestamp or later. Where a merge would break it, the store adds a
tombstone with the superseded write's times. Its dot is derived from that write, so all replicas and every replay add the same one.
Its bound is its timestamp, so it is collected once the watermark shows that all replicas have it. No format changes.

| Rejected option | Reason |
|---|---|
| Drop the context of a superseded write at its late merge | The write got `OK`, and a replica that lacks the higher sequence applies the context anyway. |
| Keep a list of such keys in memory, and send it to the peers | A restart loses the list. |
| Compare the buckets below the watermark | They differ whenever replicas collect at different moments, and have no write-time rows. |
| Add the tombstone in `KeyState.merge` | The join would no longer be associative. In `WriteRule` it is one more write. |
