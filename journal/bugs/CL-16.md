# CL-16: Small protocol errors

Status: fixed

**Found by.** The independent clients tester (a model). The guards tester found some too.

**How it showed.** HTTP stored a body while it ignored `If-Match`, `Content-Range` or gzip. An absolute target, and a key with the raw byte 0x85, got 404. A half-closed connection got no reply, and a huge `Content-Length` no prompt 413.
The RESP port ran an HTTP request line, and an inline command of 8,000 bytes before authentication. A bare `SET` threw. Only the first address of a seed's name was used.

**Cause.** Each was a missing check.

**Fix.** Conditions and encodings are refused with 400. The other HTTP cases work, a refused body of over 256 MiB is not read, and RESP closes on an HTTP request line. Nodes and the Java client use every address of a seed's name.

At first, a node stopped dialling a name of which one address was its own, as the independent reviewer of the client fixes (a model) found. It now stops only if all are.
`PeerNetworkTest.keepsDiallingASeedThatIncludesItsOwnAddress` failed before that, and `seed_name_with_own_address_is_dialled_once.py` passes.

A half-closed HTTP pipeline with over 64 KiB of queued requests was still closed without its replies. Netty's epoll transport then reads the whole socket buffer unasked, and the limit of CL-5 applied.
The HTTP port now uses NIO, which does not, so a connection holds one read and needs no such limit. `HttpApiTest.answersALargePipelineAfterHalfClose` failed before that.

**Tests.** The new cases of `HttpApiTest` and `RespCommandsTest` failed before the fix. `PeerNetworkTest.dialsEveryAddressOfASeed` and `TopologyRefresherTest.asksEveryAddressOfASeed` fail if only the first address is used.

**Cost.** A program that sent `Content-Encoding: gzip` to store compressed bytes must leave that header out.
