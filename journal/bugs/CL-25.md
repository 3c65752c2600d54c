# CL-25: A very large `multiGet` gets the same client's writes refused

Status: open

**Found by.** the independent clients reviewer (a model).

**How it showed.** Two of five nodes are down, and a client writes 2,000 records/s while it reads 100,000 keys per `multiGet`. In six rounds, 324 writes and 54,826 reads were refused for overload. With 0.2.0 they were 9 and 56,525. Each is one run on a busy host, so the retries of [CL-12](CL-12.md) may have made it worse.

**Cause.** By reading: the client sends all batches at once, and they fill the connection's limit of requests in flight, which the writes share.

**Fix.** Tried: retries go in batches, and a read without a quorum fails at once ([ME-20](ME-20.md)). The script still fails, also with 50,000 keys. A limit on the keys that a client has in flight was not built.

**Tests.** `multi_get_retries_overload_client.py` is expected to fail.
