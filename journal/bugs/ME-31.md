# ME-31: Two full replicas that missed many writes serve no quorum read after a reboot

Status: open (not reached)

**Found by.** The membership fixer (a model), from a lead: after all nodes of a full cluster rebooted during a transfer, most quorum reads failed for 25 s.

**How it showed.** The lead repeated, but the transfer was not its cause. Reads returned within 10 s of four other reboots during a transfer, and 6 to 8 s without one. With four full nodes and no added ones, 21 of 302 keys were still unreadable after 60 s.
In `full_replicas_unreadable_after_reboot.py`, 156 of 300 reads got `UNAVAILABLE` after 60 s. It passes without the reboot (`--control`), and once the volumes grow (`--grow`). No answer was wrong.

**Cause.** This is the remainder of [ST-12](ST-12.md). A rebooted copy counts only after a complete sync. A full node misses the writes that other nodes still accept, and may have no room for them.

**A possible fix.** A read could count the replies of all three replicas, caught up or not, if their epochs and complete times are equal. That was not built. It changes the quorum rule of reads, range reads and backups, and adds load to every catch-up after a power loss.

**Tests.** The script is the expected failure.
