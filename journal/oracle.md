# The simulator's oracle for one merge rule

## Problem

The oracle of release 0.4.1 had grown with the code that it checked. It knew preserved copies, restart flags, the watermark's lag and the
replies that a coordinator had received, and it excused VE-15 and VE-53 by name. Its TTL tolerance of 5 s exceeded a third of the
simulated TTLs, and after a standstill it demanded no expiry at all. It could not be an independent check of the new rule.

## Design

`KeyOracle` asks two questions of each pair of attempts: *may* one replace the other, and *must* it? `ReplacementRule` and `ExpiryRule` answer them from
requests, answers and real time. Faults enter only as `ClockBounds`, which `ClockHistory` derives from what was injected.

**Relaxations.** Each check first runs as if clocks and disks were ideal. If that fails, it runs with all of the nine `Relaxation` values, and then drops
them one by one to find those that the answer needs. A run prints those counts. The checks take 3% of a seed's CPU time, and `ClockHistory` another 3%.

**Clock faults.** Three options were considered.

| Option | Verdict |
|---|---|
| After any clock fault, check no TTL key, as the abstract model does | Rejected. Most seeds have a reboot, so it would be much looser than 0.4.1. |
| An interval for each request's absolute stamp | Rejected. After one jump of 70 years all intervals overlap for ever, although two later writes share the jump. |
| **Errors relative to a reference clock, which is rebased whenever all hosts are connected** | **Chosen.** Only the faults between two requests widen their bounds. |

Reading the nodes' clocks would have been exact and simple, but would have excused every bug of the clock.

On the rules of 0.4.1 the new oracle rejected 124 of 400 seeds. The messages were those that the contract predicts: a retry without its TTL,
`SUPERSEDED` after a period, and late expiry.

## Wrong guesses

- I first required an `OK` value to be hidden by its copies' uptime under any wall clock. Only an unconfirmed copy stores its uptime. A confirmed one waits for both clocks or
  the horizon, so slow wall clocks can delay it without a small bound while a member is down. That is rule 6 as approved, and is now in the guarantees.
- I assumed that connected hosts have confirmed clocks. In a cluster of over 9 nodes that takes the first saved floors, about 5 s.
- Two deletes with one sequence are one write to a node, also for the removal that a higher sequence causes (1 seed in 2,100).

## A late retry can be shown and then removed

Deriving *must* for rule 3 gave this history. A value without a TTL gets `OK` on replicas A and B. A higher sequence with a TTL gets `OK` on B and C, so only B sees both.
After that period, a retry of the value gets `OK` on A and C, and a quorum read of those two shows it. B's record then removes it.

The abstract model's oracle called that read a violation, and a directed run of the model produced it. Its 240,000 random histories had missed it, because it needs three particular pairs of replicas.
It takes a replica that misses a write for a whole period, and a retry as late. Preventing it would need the first stamp of every entry, which is the rule that lost acknowledged retries.
The contract calls the retry a new write, so the read is right, and the removal is of a value that its writer had replaced. The guarantees state it, and both oracles require the removal only once the replicas have synced.

## Bugs found

| Seed | Cause | Rate |
|---|---|---|
| 159 | `ContextEntries.addsEntry` took a key's own entry for a new one if a retry had raised its bound. A write with a writer and a context got `OVERLOADED` in a healthy cluster. | 7 in 1,000 |
| 800000087 | The simulated store's range reads ignored the age of an unconfirmed copy. The real store did not. | 6 in 1,000 |
| 800100449 | A restart began at the end of the latest time bucket, so quick reboots put the clock 3 s ahead of right wall clocks. | 1 in 3,000 |
