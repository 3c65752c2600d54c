# CL-11: The Python example's hidden retries revived a deleted value

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** One `KV.PUT` call without a writer got `OK` while the first replica was paused. After a delete and the node's return, the key had up to 4 siblings.

**Cause.** redis-py's cluster client repeats a command after a timeout, and each attempt without a writer is a new write. Version 4.3.4 has a fixed inner loop of five attempts, so no option turns this off.

**Fix.** The example's client sends such a put once, through the node's plain client, and reports the timeout. The protocol page says that libraries retry.
A node cannot tell a library's retry from a new write, so an application that configures its own library must do the same or use a writer.

**Tests.** `ExamplesIT.pythonClientSendsPutWithoutWriterOnce` fails with the old example. `library_retry_revives_deleted_value.py` passes.

**Cost.** Such a put fails instead of moving to another node.
