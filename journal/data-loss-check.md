# When an operator may give up a disk

## Problem

A write was on nodes A and B. B was erased while A was paused, and `node replace A` banned A, because it did not answer. One
disk was destroyed, and the write was lost. The only check counted banned replicas per partition.

## Options

| Option | Result |
|---|---|
| Require `--force` for `replace` | Rejected. It loses the same write, since an operator cannot tell a paused node from a destroyed one either. |
| Require that the other replicas answer and are caught up | Kept, but it covers only one of the four pairs. If A or B is a fallback, all other replicas can be caught up and lack the write. |
| Also require that every other member answers | Kept. It misses an erased B, which answers. |
| Refuse if a disk was lost less than 60 s before A fell silent | Not built. A node can answer and still be unable to deliver its hints, and the rule would refuse safe commands for a minute. |
| Use the watermark | Not built. It is exact, but lags by minutes. |
| The node with the loss confirms every member | Chosen. |

A member is confirmed when it has delivered the hints that it had 2 s after the loss, and each of its peers has resolved an
exchange round with it that began after that time. These are ages on monotonic clocks. The durable record is the id of the
last confirmed disk lineage, so an erased or restored disk is unconfirmed without having to write anything.

The voters track a forced removal in the same way. Otherwise removing B by force would clear the way for banning A. A plain
removal of B had the same effect in the first version, because B's record left with it. B now stays a member until it has none.

A replacement under the same name also gives up a disk, and has the same check. `transfer force` and `transfer abort` ban nobody.

## Cost

A reboot counts as a possible loss. If a machine reboots while another is destroyed, the removal needs `--accept-data-loss`,
although probably nothing is lost. Weir cannot know that.

On 5 nodes at 3,000 writes/s on an overloaded machine, in one run, an erased node had confirmed all members within 3 s of catching up.
A script that waited only for `healthy` nodes could have destroyed the next node in that window, and been refused. So the node
shows `catching_up` until then.

## The meaning of HEALTHY

The same ages decide `COPIES_MISSING`. In that run the worst sync lag was 1.5 to 2.0 s without a fault, against a limit of 10 s.
The limit alone was a wrong guess: after a 3 s network partition, the simulator showed `HEALTHY` while a replica lacked writes. A node
now also remembers its last outage (a pause, a slow disk or an unreachable peer), and fails the check until it has synced past it.
A copy that is missing for another reason, such as one lost message, is reported only after 10 s.
