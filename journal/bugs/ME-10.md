# ME-10: Repeating node replace bans the healthy node

Status: fixed

**Found by.** The independent membership tester (a model).

**How it showed.** The repeated command replaced the new member by an unrelated unjoined node.

**Cause.** Without `--with`, it took the only unjoined node of any name.

**Fix.** Another name needs `--with`. Without it, the command changes nothing if the member runs at its recorded address.

**Tests.** `SuccessorTest.repeatedReplacementChangesNothingAlthoughAnotherNodeIsUnjoined` failed before. `repeated_replace_removes_healthy_node.py` passes.

**Cost.** Scripts that relied on the default must add `--with`.
