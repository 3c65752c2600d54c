# Finding hot keys

No tool named the key or client behind an overloaded node. The options were compared by reasoning, and the cost was not timed.

| Option | Outcome |
|---|---|
| A count-min sketch or Space-Saving on every request | Several cache misses per write. |
| One sample in 64 | A quiet node shows nothing, and a busy one still needs eviction. |
| **A random gap of about 1/512 of the window's requests so far** | Chosen. A request costs a decrement. |

A window of N requests has about 512 × ln(1 + N/512) samples, or 3,900 for a million, so a plain map needs no eviction. Each sample counts for its gap.
The last samples weigh up to 0.4% of the window, so a key that was requested once can appear with that share.
