# CL-4: The commands of a failed transaction take effect

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** redis-py's default pipeline raised `unknown command 'EXEC'`, and its 10 puts and 10 deletes were all stored.

**Cause.** `MULTI` was an unknown command, and the commands after it ran. Libraries report only the reply to `EXEC`.

**Fix.** Invariant: no command runs between `MULTI` and `EXEC` or `DISCARD`. Each gets `ERR`, and `EXEC` gets `EXECABORT`, as after a queueing error in Redis. The state changes before any refusal for overload.
`MULTI` itself gets `OK`: after an error, an interactive library would never send `DISCARD`, and its connection would refuse every write.

**Tests.** `RespCommandsTest.runsNoCommandOfATransaction` failed before the fix. `transaction_stores_refused_writes.py` passes.

**Cost.** A program that ignored the error of `EXEC` no longer stores its writes.
