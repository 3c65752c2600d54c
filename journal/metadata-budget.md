# A budget for keys with much metadata

All figures are single runs of three nodes on one shared machine with a load average near 50. The key has 512 deletes by
writers with 123-byte ids, which is the limit of 1,024 entries. Six connections pipeline commands on it for 8 s, and a
probe writes other keys one at a time. Without a flood the probe's median is 4 to 6 ms.

## The problem

The limit bounds one operation at about 1 ms, because each decodes, merges, hashes and encodes the whole state. A
refused write costs almost as much. Admission counts requests, and a replica handles all peer frames of a pass, so a
few thousand such writes held every event loop for seconds.

| Flood | Probe before | Probe after |
|---|---|---|
| New writer ids, all refused | median 411 ms | median 15 ms, p99 50 ms |
| Higher sequences of known writers | 5 of 41 accepted, slowest 2.3 s | all accepted, p99 63 ms |
| `KV.GET` | median 194 ms, p99 448 ms | median 39 ms, p99 169 ms |

The bucket's burst still delays other writes once, by about 400 ms; in one of two runs it shed 5 of 162 probe writes. A key with exactly 128 entries is not metered, because a write
that adds no sibling must pass. The same flood on such a key is ordinary overload: the probe's median was 187 ms, and 1 of 21 writes was shed.

## Options

| Option | Result |
|---|---|
| Make the merge cheaper | Not tried. A flood saturates the loop at any cost that is far above an ordinary write's. |
| Queue such writes on the replica | Rejected by reasoning. They would hold the coordinators' admission slots, and make a healthy peer look slow. |
| Limit each key's writes on the coordinator | Rejected by reasoning. It does not know a key's size before the first burst, and direct writes bypass it. |
| **A token bucket in the store** | Chosen. The store knows the size, and every path reaches it. |

The bucket counts entries, not time, so a cold JVM refuses no more than a warm one. It does not refill during the writes that
it admits, so a slow host keeps a share for other keys. Reads, scan pages and repair batches count 512 bytes for each
excess entry against the byte budgets that they already had. Pages of a scan by write time are still bounded by key count alone.

## Wrong guesses

- The first version also answered "nothing stored" for a cold key, whose write is logged before its state is known. A replay
  honours a refusal record only if the state itself refuses the write, so the write returned after a restart. Such a write now has an unknown outcome.
- Writes that are acknowledged before a stalled lookup pass no limit, so they could grow a key without bound. Refusing the
  257th waiting write also refused a healthy pipeline on a cold key. It now waits for its lookup instead.
