# ME-61: `weir-host.service` makes a further disk read-only

Status: fixed

**Found by** an independent tester of the operator's tools (a model), as a lead from reading the unit.

**How it showed.** It was not run, since no systemd manager was available. With `ProtectSystem=strict`, only `StateDirectory` is writable, so the nodes of any other `--data-dir` cannot start.

**Cause.** The unit copied the setting of `weir.service`, which has one directory.

**Fix.** `ProtectSystem=full`, which protects `/usr`, `/boot` and `/etc`.

The lead's other half was that `host run` keeps running a banned node. That is intended, since the node redirects its clients with `MOVED`. Since [ME-51](ME-51.md), deleting its directory makes it a new node.

**Test.** `HostLayoutTest.serviceUnitLeavesFurtherDisksWritable` checks only the unit's text.

**Cost.** Outside those directories, only file permissions restrict the user `weir`.
