# CL-25: A very large `multiGet` got the same client's writes refused

Status: fixed

**Found by** the independent clients reviewer (a model).

**How it showed.** Two of five nodes are down, and a client writes 2,000 records/s while it reads 100,000 keys per `multiGet`. In six rounds, 382 writes and 44,317 reads were refused. With all nodes up, 73 and 2,200 were.

**Cause.** The client sent all batches at once. They filled the node's limit of 16,384 keys per connection, which the writes shared.

**Fix.** Reads take no room that a write needs. A node counts only writes against a write, which also helps the released clients. The client has at most 8,192 batch keys in flight per connection,
and further batches wait in their own queue. Batching the retries alone had not been enough.

**Tests.** `ClientOverloadTest.limitsTheBatchKeysInFlightAndLetsWritesPass` and `StalledPipelineTest.waitingReadsGetNoWriteOfTheirConnectionRefused` failed without the fix.
`multi_get_retries_overload_client.py` passes, with no refusal in either measured phase, in one run at a load average of 40.
A second run, at 110, failed: the nodes shed reads and writes for lack of CPU time, and batches expired unsent.

**Cost.** A connection reads at most 8,192 batch keys per round trip. A batch that has waited half of the timeout is refused unsent, like any operation. That happened in the script's warm-up, when a round took over 1 s.
