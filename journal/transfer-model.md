# Model-checking the transfer protocol

## Problem

A transfer changes a replica set while coordinators hold any old view, and abort, force and commit race. The argument
for its safety was informal. The model is `model/transfer.pml`; `model/README.md` lists its rules and bounds.

## Findings

Without disk loss, the protocol as first written passes. With one empty or rolled-back disk it failed in five ways. The
old set is {A, B, C}, A moves to X, and the epochs are e, e+1 (fenced) and e+2 (committed).

| Failure | Rule added | Mutant |
|---|---|---|
| X syncs from B and C. B is wiped and gets view e from A. A stale coordinator gets `OK` from {A, B}. A read of {X, C} misses the write. | A write reply counts for `OK` only from a caught-up replica. | `COUNT_WRITE_BEFORE_CATCH_UP` |
| `OK` on {B, X} at e+2. B is wiped and catches up from A and C, both still at e+1. A read of {B, C} misses the write. | In a fenced placement, the target is a catch-up source. | `CATCH_UP_WITHOUT_TARGET` |
| X syncs from B. B is wiped and catches up at e, since C is not fenced yet. `OK` on {A, B}. X syncs from C and commits. A read of {X, C} misses the write. | All sources are fenced before the first counted sync. | `SYNC_BEFORE_BOTH_FENCES` |
| `OK` on {X, B} at e+2. X is wiped, gets view e+1, repeats the final sync from A and C and declares itself caught up. A read of {X, C} misses the write. | Only the process whose fence request took effect declares itself caught up. | `ANY_TARGET_PROCESS_CATCHES_UP` |
| A is rolled back to e and becomes the target of a later transfer. It saves the caught-up flag and crashes before the view is durable. It now forms a quorum at e with C: two owners. | The target's own fence is durable first. | `TARGET_VOLATILE_FENCE` |

The first four came from reading the code in order to model it, and SPIN confirmed them. SPIN alone found the fifth,
which needs two transfers. All five have one cause: the fence is a promise kept on disk, and catch-up restored a node's
data but not its promises.

The second line of defence also showed. A commit without the final sync (`FORCE_WITHOUT_SYNC`) breaks nothing until a
disk is lost, because the new replica does not count before it has caught up. With one transfer and no disk loss, none
of the fence and quorum mutants loses data: they give two owners or stale reads, while handoff keeps the copies.

## Wrong guesses

- **Let the target count as caught up when its own commit succeeds.** SPIN refuted it. X acknowledges a fenced write,
  is wiped, and repeats the final sync before that write reaches the sources.
- **One transfer is enough.** It misses the fifth failure.

## Options for the search

| Option | Result |
|---|---|
| One process and channels per node | Only reasoned about. Queue contents add states, and a step that is late or never taken already covers delay and loss. |
| One process; `COPYING` as a view; the write goes to any nodes and its replies are two sets | Measured: 2.7 million states in 33 s for one transfer without disk loss. Two transfers did not finish in 100 s. |
| **Chosen:** no `COPYING` view, only the copies that the acknowledgement needs, and no final sync of a finished transfer | Measured: 29,000 states for the same search, with the three reductions together. |
| Breadth-first search, for short counterexamples | Measured: none within 25 s, where depth-first search took about 4 s. |

| Search | States |
|---|---|
| `SINGLE_OWNER`, 2 transfers, 1 lost disk | 355,225 |
| Write and read, 1 transfer, 1 lost disk | 640,027 |
| Write and read, 2 transfers, no lost disk | 2,914,743 |

These and the 14 mutants take 70 s on 2 cores of a loaded AMD EPYC virtual machine.

The write and the read with 2 transfers and a lost disk (`model/run --full`) have not been searched to the end. That
search was stopped after 50 million states, 20 minutes and 4 GB, with no violation.
