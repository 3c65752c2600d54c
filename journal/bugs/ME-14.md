# ME-14: A displaced original refuses every write while /readyz passes

Status: fixed

**Found by.** The independent membership tester (a model).

**How it showed.** 200 of 200 writes got `UNAVAILABLE` 30 s after it resumed.

**Cause.** Its peers refuse its connections, so it never learns the ring.

**Fix.** `/readyz` fails while a dial was refused within 5 s and no replication peer is reachable. The process still cannot coordinate.

**Tried.** Failing whenever no peer is reachable was rejected, since a supervisor that starts nodes in order would wait for ever.

**Tests.** `LifecycleTest.processWhoseNameIsInUseElsewhereIsNotReady` fails without the fix. `displaced_original_refuses_writes_while_ready.py` passes.

**Cost.** None.
