# CL-35: A large `multiGet` failed keys beside an isolated node

Status: fixed

**Found by** the independent clients tester (a model). 0.2.0 passed, so the fix of [CL-12](CL-12.md) probably caused it.

**How it showed.** With one of three nodes cut off from its peers, 2,744 and 192 of 90,000 reads of 10 KB got `UNAVAILABLE`.

**Cause.** A healthy node whose reply was full counted as having failed the remaining keys, so they could not return to it. A hedge to the isolated node also won with its prompt errors.

**Fix.** Only a node that fails a key counts as tried. A reply in which every key is unavailable waits for the batch's other attempts, as an error reply does.

**Tests.** In `ClientFaultTest`, `keyReturnsToTheNodeWhoseBatchItDidNotFit` and `batchWaitsForItsFirstAttemptIfTheOthersFindNoQuorum` failed without the fix. `multi_get_fails_beside_isolated_node.py` passes.

**Cost.** A batch without any quorum waits for the client's timeout if one of its attempts is on a frozen node, as a single read does.
