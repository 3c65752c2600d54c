# CL-65: A client that starts beside a node with a slow link keeps sending it writes

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** One of 4 nodes had a round trip of 1 s. A new client failed 10 and 4 of 8,000 writes without a writer; an older client failed none.

**Cause.** The client took its first handshake as that node's usual round trip, so the node answered in time and was healthy.

**Fix.** `RoundTripSampler` limits a node's round trip to 200 ms above that of the fastest node. A node that takes 445 ms longer than that one therefore stays cooled, as it does for a client that saw it become slow.

**Tests.** `RoundTripSamplerTest.nodeThatIsFarSlowerFromTheStartNeverAnswersInTime` failed without the fix. `new_client_uses_node_with_slow_link.py` passes.

**Cost.** Such a node coordinates only when no other replica can.
