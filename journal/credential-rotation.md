# Credential rotation

## Problem

A node accepted one value of each secret and read its files at start. In a trial of the first release, a rolling change of the
peer secret failed 11% of reads, and a change of the client password failed most writes. A node also started with an expired
certificate or another node's key, and the status was healthy.

## Decisions

Only the chosen options were built, so the comparisons are arguments and not measurements.

**Several values are lines of one file.** A second setting for the previous value would need a reload of the config file, and
two files cannot change atomically.

**Files are polled by content, every 500 ms.** inotify and modification times miss swapped symbolic links and `cp -p`. A signal
or a command is one more step to forget on 120 nodes. A change is applied when two polls in a row, and a read after the load,
see the same bytes. A secret file that stays cut off within a line cannot be recognized. Requiring a final newline would
recognize it, but would refuse what `printf`, Notepad and Kubernetes secrets produce.

**A removed password ends the access of open connections.** Leaving them alone fails no request, but a leaked password could then
be revoked only by a restart. Closing them at once would make the outcome of pipelined writes unknown. They get `NOAUTH`, which
means that nothing was stored. The Java client sends `AUTH` again when its file changes. `AUTH` waits for the connection's earlier
commands, so it delays that connection by one request latency.

**Peers prove every value, and prove again on the open connection.** If the dialler proved only its first value, a rotation
would need three passes (add, reorder, remove). With one HMAC per value it needs two. Reconnecting after a change would lose the
frames in flight, and report every peer as unreachable at once. A new proof over the connection's original hellos loses nothing.
The invariant is that a connection is open only while the two nodes share a value.

**A node checks its certificate with a handshake against itself, in memory.** That applies the JDK's rules for wildcards, IP
addresses, key usage and chains without a second implementation. Dates are checked separately, because the JDK does not check
those of a trust anchor. The key is checked separately, for a clear message. On reload, the same check stops the two ordering
mistakes of a CA rotation on one node: a new certificate before its CA, and the removal of a CA that is still needed.

**Weir splits PEM files itself.** Netty's reader stops silently at a block without an end, so a half-written bundle would lose a
CA. The JDK still parses each block.

**The expiry warning starts at 14 days or a quarter of the lifetime, whichever is less.** A fixed period would report
certificates of one day forever, and `weir status --wait` would never succeed.

**The version range is in the hello.** The proofs cover it, so it cannot be downgraded in transit. The header's version stays 4,
and a hello may grow at its end. The first release closes the connection on that header without a reply, so the newer node can
name the version only when the older one dials. Unknown JSON fields and message types are ignored. A new enum constant or a
changed binary layout is not, so a sender must check the negotiated version for those.

## Result

Three server processes on one busy machine served `weir bench --rate 3000` over TLS for 40 s, while all four secrets, the
certificates and the CA changed, one node at a time. The new CA had the old one's name, and each certificate was copied 2 s before
its key, which showed `RELOAD_FAILED` in between. In that one run, none of 119,998 writes and 40,231 reads failed, no write was
hinted, and the slowest request took 76 ms. `RotationIT` repeats the steps with writes that the client does not retry.
