# Fencing an absent member by proof

Status: modelled in `model/holders.pml`. It is built in `Holders`, `HolderReporter` and `ReleaseProof`.

## Problem

Any two members could acknowledge any write. So the watermark, a forced removal, an address change and the confirmation after a reboot all needed every member, and two unrelated dead nodes blocked each
other's removal. The [purge](purge.md) keeps the disks flat, but ends none of these waits.

## Options

| Option | Assessment |
|---|---|
| A ban after a timeout | It discards what may be the last copy of a write. |
| Leave out one absent host, without bounding the holders | Built first, as `FenceProof` at 179f05c9. It is sound, but a second absence or a reboot anywhere in the cluster blocks it. |
| A member state `FENCED`, with a refusal of fenced coordinators | Reasoned. A returning node could not write until the metadata log readmits it. |
| **List each partition's possible holders, and release a former one by proof** | Chosen. A member is fenced if no partition lists it, which needs no further state. |

## Protocol

A partition's *holders* are its replicas, its transfer target and its fallbacks. A node that stops being one stays *listed* as a former holder, and that change raises the placement epoch.

**Invariant.** Every acknowledged write is on two listed nodes, or on one after a disk is lost.

| Rule | Mutant |
|---|---|
| A coordinator counts only the holders of its own view. | `COUNT_ANY_MEMBER` |
| It counts no reply from a later placement epoch than its own. A direct write's receipt and vote already have one epoch. | `COUNT_LATER_EPOCH` |
| A former holder stays listed until it is released. | `NO_FORMER_HOLDERS` |
| The release needs a report from all listed nodes, except those of one host. | `OMIT_TWO_HOSTS`, `WAIT_FOR_ALL_HOLDERS` |
| A node reports only after it has saved the epoch, | `REPORT_BEFORE_EPOCH` |
| and has then delivered its hints, | `REPORT_BEFORE_DELIVERY` |
| or the other replicas have then pulled from it. | `REPLICA_REPORTS_WITHOUT_SYNC` |
| It does not report while it tracks a possible loss of its disk that a listed node has not confirmed. | `REPORT_AFTER_DISK_LOSS` |

A fenced member holds no last copy, and can acknowledge nothing more. Its disk is an old disk, which is merged when it returns. The horizon and the clock checks leave it out, and its removal needs no check.
The checks for any other member ask only the nodes that are listed together with it.

The fallbacks give each of the replicas' zones a second holder on another host, so an isolated zone still writes.

## Limits

- Two listed nodes on different hosts that fall silent together may hold a write's only copies. So may one that is silent when another reboots. Both cases wait for a return or an operator, and the purge runs meanwhile.
- A partition's holders span about 8 ring positions. Below about 16 nodes, nearly any two are therefore listed together, and only successive losses are fenced. With the earlier fallbacks, any 4 peers of the first replica, they spanned up to 22.
- A disk that is rolled back to before a release has an old view. If it reaches only the released node, the two can acknowledge a write that the others do not wait for. To both, that equals a reboot
  in an isolated zone, which must write. The write is merged like any old disk's. The search `OLD_VIEW_ACKNOWLEDGES` shows it.

## What is built

| Model | Code |
|---|---|
| The placement epoch | `FormerHolders.viewEpoch`. A new placement epoch would restart catch-ups, transfers and the watermark for a change of fallbacks. |
| A reply from a later epoch does not count. | It names the later holders, and only their copies count. |
| The reports | `HolderReport`, in the leader's poll. A replica names those from which it has not pulled, and they count as omitted. |
| A lost disk | `LastCopyTracker` polls the related nodes. An old disk's view may lack some, so it first reads the committed epoch from the leader. |
| Not modelled | A banned node is a former holder. That replaces the voters' record of its loss. |
| Not modelled | After an upgrade, all members count as listed until each has delivered its hints. |

**Wrong at first.** A reply from a later epoch made the write wait for that view, as in the model. In 3 of 300 seeds, a write with two or three durable copies then failed.

Two things do not use the fence:

- A context's floor stays at the watermark from before it, until the member returns or is removed. Otherwise it could cover the write in the last limit above, and one rolled-back disk would lose a value.
- After a reboot of all other hosts, the stamp clocks stay unconfirmed. The fenced node may have kept running, and its return would then hide values early.

## Direct writes

A replica approves a fallback only if its view has it as a holder, and a fallback gives a receipt only if its own view does, after the write is stored. A released client chooses any peer, and goes to a coordinator if it
needs that copy. The slot table now lists the fallbacks as ranges without slots, which every released client ignores. A second command would have needed a retry for nodes of 0.3.0.

## The horizon's tree

Reasoned: the tree consisted of the unfenced members, so each fence outdated all reports, also the last one of a member that was down. If some member is always down and not yet fenced, no horizon is ever complete.
In `HorizonTree`, a fenced member keeps its index, and outdates only its ancestors' reports. Collecting the floors in the leader's poll would be simpler, but the tree must stay for the upgrade.

## Bounds of the model

It has 2 replicas, 2 fallbacks, one write, and 3 changes of the holders, or 2 with a lost disk.
