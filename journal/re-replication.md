# Restoring the copies of an absent node

Status: modelled in `model/replica_set.pml`, and built in `AbsenceSupervisor`.

## Problem

A dead node's partitions kept two copies until an operator removed it. The removal was refused while any other member was silent.

## Options

All were reasoned about.

| Option | Assessment |
|---|---|
| Remove the node by force after a timeout | A ban discards its disk, which may hold the last copy of a write. A node that returns needs a new name. |
| Keep spare copies on the fallbacks | That is what happened. It covers only new writes, and no read counts them. |
| **Plan ordinary transfers away from it** | Chosen. A transfer needs no source and declares nothing lost, so a wrong guess costs only a copy. |

## Protocol

The metadata leader polls all members. One that has been silent, or has had a failed disk, for `node.absence_timeout_ms` gets the member state `ABSENT`.
The placement solver gives such a member no partitions. It is not banned. When it answers again, the leader makes it `ACTIVE`, it hands off its old data as hints,
and it receives a share like a new node.

| Rule | Mutant |
|---|---|
| The transfer has its fence and its final sync. | `REPLACE_WITHOUT_FENCE` |
| That sync needs two caught-up sources, since the absent one is not banned. | `FINAL_SYNC_AS_IF_BANNED` |
| It does not need the absent one. | `WAIT_FOR_SOURCE` |
| A catch-up still needs the absent replica. | `CATCH_UP_WITHOUT_ABSENT` |
| A transfer to an absent target is aborted. | `KEEP_ABSENT_TARGET` |
| A returning node hands off its data, and erases nothing by itself. | `ERASE_ON_RETURN` |
| A hint is deleted without an absent owner only if the others are a quorum. | `HINT_NEEDS_ONE_REPLICA` |

The model lets the leader take any node for absent at any time, so the following is policy and not safety.

- Nothing starts while a zone of several nodes, or over a quarter of the hosts, is absent. Copying a third of the data would overload the survivors, and the zone will return.
- The timeout starts again when such an outage ends. Otherwise the first quarter of a zone to boot would receive the data of the rest.
- Nothing starts unless every target has room for its share.
- The limits on concurrent transfers are those of any ring change.
- An absence ends only after 10 s of answers, so a node that crashes after every start still times out. Its start is in the view, so a new leader does not count from 0.
- A partition with two absent replicas stays in `COPYING`. A fence could not finish, and each abort would delete the only second copy.

## Bounds of the model

It has 4 nodes, 3 placement epochs, one write and one read. With a lost disk it has 2 epochs; 3 did not finish in 70 s.
