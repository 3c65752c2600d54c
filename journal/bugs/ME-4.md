# ME-4: Cloned directories form a second replica set

Status: partly fixed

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

**Open.** Originals that share no partition are not checked, so that the nodes of one host can still move by themselves. Two of them can answer `HINTED`, and no read shows those writes.
The proof does not cover this, because the move could be refused as for peers. `ClonedDiskTest.clonesOfTwoOriginalsThatAreNoPeersLoseNoHintedWrite` is the expected failure.

**Tests.** `ClonedDiskTest.clonesOfTwoOriginalsBehindAPartitionDoNotReplaceThem` has the refusal. `originalsThatWereReplacedByForceKeepTheirWrites` shows that nothing is freed.

**Cost.** Peers that really have moved together need the flag. The refusal says whether the directory looks current.
