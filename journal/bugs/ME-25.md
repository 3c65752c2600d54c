# ME-25: A repeated `node replace --with` never finished once the old node had died

Status: fixed

**Found by** a developer (a model), while removing the simulated operator's workaround ([CK-2](CK-2.md), item 15).

**How it showed.** `weir node replace n2 --with spare` starts while n2 answers, and n2 is then destroyed. The runbook's command for a host that is gone is the same one.
It exited with 0 and said "node n2 is replaced already", but n2 stayed a member and `down`, which also stops all collection. Only `node remove n2 --force` ended that.

**Cause.** The repetition took the state `leaving` for a finished command. A leaving node is banned only after it reports that it holds no data.

**Fix.** Invariant: each run of the command removes the old node by force if it does not answer. A repetition now checks that too, and passes the same data loss check.

**Tests.** `SuccessorTest.repeatedReplacementRemovesANodeThatWasDestroyedWhileLeaving` and `repeated_replace_keeps_destroyed_node.py` both failed without the fix and pass with it.

**Cost.** A repetition during a short outage of the leaving node bans it, as a first command would, if the data loss check passes.
