# ST-25: A node with a full disk cannot start after the upgrade, and is not restarted

Status: fixed

**Found by.** The independent operator tester (a model).

**How it showed.** Another process filled the disk while a node of 0.2.0 was stopped. Each start of 0.3.0 exited with status 2, which the systemd unit does not restart.

**Cause.** The directory's new format number was written without the reserve file's help. Every I/O error in a start also counted as a bad setting.

**Fix.** That write now releases reserved space. A disk error in a start exits with 1, as documented; only the directory of another node, process or release gives 2.

**Tests.** `LifecycleTest.reportsAnIoErrorInTheStartAsAFailureThatARestartMayEnd` and `upgrade_on_full_disk_cannot_start.py` failed before the fix.

**Cost.** None.
