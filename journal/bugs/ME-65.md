# ME-65: `host restart` times out beside a failed disk without naming it

Status: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A node on a failed or blocked disk exited and could not start again. The command said only that the node at an address "has not restarted".

**Cause.** Only the supervisor's log has the reason, and the command knew nothing but the address.

**Fix.** The reply to the restart request has the node's `data_directory`. From its first wait on, the command names that directory and the supervisor's log.
Refusing the restart was rejected, because a restart is the advised step after a disk's repair.

**Test.** `host_without_mounted_disk_fills_parent.py` makes the directory read-only. It failed before the fix, and passes. `HostRestartTest` checks the message.

**Cost.** One more field in the replies of `/v1/process`. The command still waits for its timeout, and a node of 0.4.0 does not report its directory.
