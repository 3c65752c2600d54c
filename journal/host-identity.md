# Which nodes share a host

## Problem

A host was its advertised address. Two containers on one machine could therefore hold both acknowledged copies, and two replicas and two voters. This was found by reading.

## Options for the default

`--host-id` alone would leave the loss to everyone who omits it. The options were compared by reasoning.

| Option | Outcome |
|---|---|
| `/etc/machine-id` or the host name | A container has its own, or that of its image. |
| The DMI product UUID | Only root can read it. |
| The kernel's boot id as the host id | Containers share it, but each reboot renames the host, and splits it until all its nodes have started. |
| **The boot id as a link between addresses** | Chosen. The host keeps the name of its least address. |

## Details

- After a reboot, the leader asks all members with the old boot id for their new one. If none still has the old one, those that are down get the new one in the same update.
  Without that query, a container that moves under a stable DNS name and its former neighbours would overwrite each other's ids for ever.
- Until the ring records a new identity, coordinators take it from the handshake, and the node gives no direct votes ([ME-37](bugs/ME-37.md)). A plain reboot never waits for the ring.
  This supersedes a refusal of all writes on another member's recorded machine.
- A single boot id links nothing. A test cluster on one machine, or on copies of one memory snapshot, keeps its addresses as hosts.
- The ring has these fields from its format 2, which starts with the feature gate.

## Cost

Each reboot of a host is one ring update with the whole member list, and one run of the placement solver. It moves no partition. This was not timed on a large cluster.
