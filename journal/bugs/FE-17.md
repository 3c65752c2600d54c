# FE-17: The feed falls behind on overloaded nodes

Status: open

An audit of the documented limits (a model) found it in [the feed's entry](../change-feed.md#measurements). At a load of about 118 on 32 cores, consumers got about 150 entries a second. A lag beyond the retention gives `CURSOREXPIRED`, and a standby then copies all keys again.

**Cause.** Not traced. Each entry is a read of three replicas, and a reply that misses its grace period wastes its work. [FE-6](FE-6.md) and [BK-45](BK-45.md) were two ways in which late replies stopped a cursor altogether, and may have been part of it.

**Fix.** None was tried beyond those two, and that run was not repeated.

**Tests.** None shows it. It has only been seen on an overloaded host.
