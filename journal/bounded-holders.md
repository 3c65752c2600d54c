# Fencing an absent member by proof

Status: modelled in `model/holders.pml`. The [fence](#what-is-built) is built in `FenceProof`. The bound on the holders is not built.

## Problem

Any two members may acknowledge any write. So the watermark, a forced removal, an address change and the confirmation after a reboot all need every member, and two unrelated dead nodes block each
other's removal. The [purge](purge.md) keeps the disks flat, but ends none of these waits.

## Options

| Option | Assessment |
|---|---|
| A ban after a timeout | It discards what may be the last copy of a write. |
| Leave out one absent host, without bounding the holders | Reasoned. It is sound, but a second absence or a reboot anywhere in the cluster blocks it. |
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
- A partition's holders span up to 22 ring positions. Below about 40 nodes, nearly any two are therefore listed together, and only successive losses are fenced.
- A disk that is rolled back to before a release has an old view. If it reaches only the released node, the two can acknowledge a write that the others do not wait for. To both, that equals a reboot
  in an isolated zone, which must write. The write is merged like any old disk's. The search `OLD_VIEW_ACKNOWLEDGES` shows it.

## What is built

The code is the model's special case in which every member is a holder of every partition. A member stops being one when its copies are restored, and the release is the phase `FENCED`.

| Model | Code |
|---|---|
| A reply's placement epoch | `WriteReply.fenceEpoch`. The leader publishes it only after all other members have saved that view, so it delays no write of theirs. |
| The reports | The leader's poll, and `LastCopyTracker.isReplicatedWithout` |

Two things do not use the fence:

- A context's floor stays at the watermark from before it, until the member returns or is removed. Otherwise it could cover the write in the last limit above, and one rolled-back disk would lose a value.
- After a reboot of all other hosts, the stamp clocks stay unconfirmed. The fenced node may have kept running, and its return would then hide values early.

Bounding the holders needs a list of former holders in `Placement`, a second holder in each zone, and `FallbackSelector` without its search. Until then, a cluster in which some host is always down fences
none, and relies on the purge.

## Bounds of the model

It has 2 replicas, 2 fallbacks, one write, and 3 changes of the holders, or 2 with a lost disk.
