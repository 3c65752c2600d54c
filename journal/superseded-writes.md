# What a superseded write may still do

Release 0.3.0 replaces the choices under "A context" and "Several attempts": see [VE-1](bugs/VE-1.md), [VE-2](bugs/VE-2.md), [VE-8](bugs/VE-8.md) and [CL-1](bugs/CL-1.md).

## Problem

Three answers contradicted the data.

1. A write with a writer and a context was sent to all replicas at once. One that lacked the higher sequence stored it, so its context
   removed the values that it had read, and its own value never showed. The client got `UNAVAILABLE`.
2. The Java client reported `SUPERSEDED` from one attempt while another attempt of that write was stored and later appeared.
3. A writer restarted its sequence just as the key forgot the old one. Sequence 21 got `OK` and was read, sequence 22 got `OK`, and the key was empty.

The third was unknown. The release's simulation required that once a read has shown a restarted sequence, its successors are neither
refused nor lost. The rewritten oracle had kept only "what a read has shown stays". With the old rule restored, 20,000 seeds passed, but
the profile for it read a restarted sequence only 31 times in 100 seeds. A workload that writes throughout the time of forgetting
failed 49 of 200 seeds.

## A context

| Option | Outcome |
|---|---|
| Drop the context when the merge finds the write superseded | Wrong. An acknowledged delete by context is undone by its writer's next sequence. |
| Decide by the stamps which write came first | A lagging clock then undoes an acknowledged delete. |
| Refuse such writes without a read quorum | It breaks promise 5 for them, and does not close the cycle below. |
| **Ask a read quorum first, and go on without one** | Chosen. It costs these writes one round trip and a lookup, and other writes one test of an empty map. |

Without a quorum the context has to apply. Take a write W on two fallbacks, and its writer's next sequence H on the replicas, across a
partition. If W came first and got `HINTED`, its context must apply. If H came first, or W's replies were lost, every node has the same
messages and the same state. So the outcome is always that of W before H, which is the order of their sequences.

That order leaves a key empty only if H is a delete, has expired, or closes a cycle: H replaces W by sequence, W replaces Y by context,
Y replaces X by sequence, and X replaces H by context. A cycle needs a writer that sends a new lower sequence without raising its epoch. It can
form with all four writes acknowledged, if H is `HINTED`, so it follows from the interface's replacement rule and no check can exclude it. The oracle
used to accept any unacknowledged write below an `OK` sequence. It now needs the cycle, and fails any such write that is stored while a read quorum is reachable.

Later writes of the key wait behind a check, because a pipelined successor would otherwise supersede the write that is being checked.

## Several attempts

Turning every `SUPERSEDED` after a second attempt into an unknown outcome is safe, but a direct write to a hot key often falls back to a coordinator.
Another attempt appears only if its horizon is above the marker's bound, so the error now names one of three terms.

| The marker's bound | It also covers |
|---|---|
| Permanent | Every attempt |
| At or above the refused write's stamp | A direct attempt, whose horizon was fixed earlier. A silent coordinator can stamp its attempt at any later time. |
| Below that stamp | No other attempt |

The 0.1.0 client ignores the term. With the term ignored, the simulation failed 0 of 4,000 seeds, so the client's own tests guard this rule.
One later seed did find a wrong term: a replica that held the first attempt took that attempt's own marker for a permanent replacement.

## A restart that no replica checked

Coordinators learn a horizon at different moments. For some seconds, one stamps writes that the old marker no longer covers, and another writes that it still covers.
A covered successor replaces the first write and is itself replaced. Replicas therefore refuse a restart until their watermark has passed the marker,
but an acknowledgement before the lookup, or by a fallback, skips that refusal.

| Option (reasoned) | Outcome |
|---|---|
| Refuse a horizon below the highest one acknowledged | A third replica still stores the covered copy. It also restamps many writes at each advance of the horizon. |
| Let the late merge drop the restart | Replicas have different watermarks, so one drops what the others have shown. |
| Hide the restart from reads | It is shown by one quorum and hidden by the next, and the writer gets `OK` for invisible values. |
| **A quorum read fails until a watermark has passed the marker** | Chosen. A restart that two replicas checked never waits, because each quorum includes one of them. |

The cost is `UNAVAILABLE` for that key, and for a range page with it, for up to the watermark's lag, or while a member is down.

## A marker without a version

A retry of a delete raised its marker's bound on two replicas and changed no version, so the third never pulled it. That replica then accepted a restarted
sequence. The others pulled the value and dropped it, which changed no compared time bucket. The exchange sends a correction only once, and only for a key with siblings, so the third kept it for good. One seed in about 60,000 did this.
The first fix left the derived tombstone of `markers-and-bounds.md` for such a value. That passed the seed, but a directed test showed that one round of the
watermark can create the tombstone and pass it. Failing the watermark's sync until the exchange had corrected the source did not converge
either. That sync now offers the marker to its source, and waits for the confirmation.

## The last runs

The final build failed 5 of about 10,000 seeds. None is fixed.

| Seed | Failure |
|---|---|
| 2820744 | The cycle above, with a `STALE` context and a `HINTED` answer, left the key empty. The oracle accepts a cycle only through an unacknowledged write, and was left that strict. |
| 2816250 | A TTL ended early. Two stopped nodes had acknowledged the write, and one had a wall clock that was 16 s slow. |
| 2816633 | A write failed with two healthy nodes, just after a step of the wall clocks. |
| 2813522, 2818560 | A false `DATA_LOSS` named a node whose disk had been restored in the round before. |

About 1 seed in 100,000 takes minutes, because the oracle's search for replacers is slow on a key with hundreds of unacknowledged writes.
