# ME-4: Cloned directories form a second replica set

Status: fixed, with a documented limit

**Found by.** The membership tester and the tester of public reports (models).

**How it showed.** Two clones displaced two running originals, and each side missed all writes of the other. A copied cluster took over the ring of its original.

**Cause.** Processes at unrecorded addresses counted as peers and as recovery sources for each other, and receivers trusted a name.

**Fix.** Invariant: a process at an unrecorded address vouches for nobody. A move needs every peer at the address that the directory knew. Moved voters do not recover from each other. Receivers drop such a process's replies and repair messages,
its log messages unless it declares itself unrecorded, and any view of it that displaces them.

It remains possible for an operator to replace two replicas whose originals still run and reach only each other. Those two cannot tell this from a network partition, in which they must serve. The runbook says to stop them first.

**Tried.** A lease from the metadata log would close the remainder, but reads and writes must not depend on that log.

## Why no fix is possible

Two replicas that reach only each other receive the same messages whether or not an operator has replaced both behind the partition. Without a replacement they must serve quorum reads, and with one they must not.

**Tests.** `ClonedDiskTest.twoClonesDoNotVouchForEachOther` and `nodesThatAllMoveAtOnceAreRecordedOnlyByTheOperator` failed before. `replacedOriginalsFormNoQuorumBehindAPartition` is the expected failure. `two_clones_form_second_replica_set.py` and `cloned_cluster_displaces_original.py` pass. No test isolates the filters of the receivers.

**Cost.** Nodes that change address together need one `node replace` each, also when a whole cluster moves.

## 0.4.0: the replacement is refused

`node replace NAME` passed without a flag if no member had seen a later state of the directory. A fresh copy of a running original passes that test.

**Fix.** Invariant: without `--accept-data-loss`, a current directory replaces its member only if it knows the present address of every replication peer. Its original then knows them too, and fences the originals of those peers.
The first of two replacements is refused as well, because the appointments of moved voters take effect together, before the ring records either.

**Rejected by reasoning.** A record of a clean stop proves nothing, since the original can start again after the copy.

**Limit.** A stopped original and one behind a partition are both silent, and the proof above shows that the originals cannot notice their replacement. So the flag is the operator's statement that they are stopped.

**Tests.** `ClonedDiskTest.clonesOfTwoOriginalsBehindAPartitionDoNotReplaceThem` has the refusal. `originalsThatWereReplacedByForceKeepTheirWrites` shows that nothing is freed.

**Cost.** Peers that really have moved together need the flag. The refusal says whether the directory looks current.

## 0.4.0: originals that are no peers

That check covered only replication peers, so that the nodes of one host could still move by themselves. Any two members can answer `HINTED`, though. Two such originals lost their names without a command, and no read showed their writes.

**Fix.** The invariant now covers every member that can acknowledge a request with the directory: its peers, and all members on other hosts (`ClusterView.listPartners`). The nodes of one host still move together.

An original that knows of the other's move must also fence it. It dropped that process's replies, but the process could still coordinate a write and count its own copy, until gossip had brought it the view.
A reply to an unrecorded coordinator now counts only in the replica's view, in which the coordinator does not count its own copy.

**Rejected by reasoning.** A displaced original could hand off its writes after the network heals. No member would know of them until then, and the runbook tells the operator to stop that process.

**Tests.** `ClonedDiskTest.clonesOfTwoOriginalsThatAreNoPeersLoseNoHintedWrite` was the expected failure. `cloneThatMissedTheMoveOfAMemberThatIsNoPeerDoesNotReplaceItsOriginal` has successive moves,
and `originalThatMissedItsMoveIsNoSecondCopyBesideAMemberThatKnowsOfIt` the fence.

**Cost.** Nodes of two hosts that change address together need `node replace --accept-data-loss`, also if they share no partition. Each directory saves the addresses of all members, whenever one changes.
