# CL-58: The example map serves positions under any host name

Status: fixed

**Found by.** The independent guards tester (a model).

**How it showed.** `map.js` answered `Host: other.test` with all positions, so DNS rebinding would let another site read them.

**Cause.** It holds the password, asks browsers for none, and did not check `Host`.

**Fix.** It answers 403 unless `Host` names the loopback address.

**Tests.** `example_map_serves_foreign_host_name.py` failed before, and passes. It needs ioredis, so it is not in the `ci` group. `ExamplesIT.mapRefusesAForeignHostName` fails without the fix.

**Cost.** A reverse proxy in front of the example must send a loopback `Host`.

`weir indexer` has replaced the example, whose two tests were deleted with it. The indexer uses the nodes' check of `Host`.
