# CL-66: Waiting replies without read results are in no budget

Status: fixed

**Found by.** The fixer of [CL-49](CL-49.md) (a model), by reading the code.

**How it showed.** It was not run to a crash. Behind a blocked command, each waiting reply of `COMMAND`, `INFO` or `KV.HOTKEYS` holds kilobytes of objects, and counted as about 300 bytes.

**Cause.** Only read results were reserved. Other replies were checked when they reached the output buffer.

**Fix.** `ReplyQueue` encodes any unreserved reply that has to wait, and reserves those bytes. This needs no estimate for each command. The reply to a write is never replaced.

**Tests.** `WaitingCommandMemoryTest.countsAReplyThatHasNoReadResult` fails without the fix.

**Cost.** One more copy of such a reply. It becomes `OVERLOADED` if the reply budget is full.
