# CL-77: A proxy reports `ok` while every node refuses its connections for writes

Status: fixed

**Found by.** The independent clients tester (a model), by reading.

**How it showed.** Three nodes had `client.max_connections=8`. Other writers displaced the proxy's idle connections for writes. It kept `cluster_state:ok`, and all 3 writes got `UNAVAILABLE`.

**Cause.** A regression of this release: since writes have their own connections, both health probes used those for reads.

**Fix.** `WeirClient.getInfo` uses the connection for writes, and `getClusterInfo` that for reads. The proxy needs both answers from one node.
The probes also keep those connections from becoming idle, so in the same scenario they were not displaced, and the 3 writes got `OK`.

**Tests.** `ClientOperationsTest.getsNoInfoFromANodeThatRefusesTheWriteConnection` failed without the fix.

**Cost.** A node counts the probes against the connection's priority as a writer, as on 0.4.0. One write offsets 32 probes.
