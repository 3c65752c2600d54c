# Promise check

The simulator and the benchmark's checker were written with the code, and can share its blind spots. This check started from
the documents alone and used only `bin/weir`, RESP, HTTP, redis-cli and curl. It ran on 16 shared cores with a load average
of up to 100, so it says nothing about latency or promise 4.

## The interface, on dc1807a

Scripts went through the operator and cluster commands, their JSON and exit statuses, restarts with intact, old and empty
directories, RESP2 and RESP3, pipelines, every limit, malformed frames, the HTTP API and bad startup input. They found no
lost data and no wrong value, and seven defects. [Bugs found](bugs-found.md) has each fix and its test.

| Defect | Before | After |
|---|---|---|
| A pipeline of `KV.PUT` and `GET` on one key | 2,730 of 3,000 writes refused | None |
| A bulk load on a cold node | Partly refused | Slowed |
| A header that declares an oversized request | No reply until the whole payload | `TOOLARGE` at once |
| `repair verify` during a rebalance | Failed on agreeing replicas | Repeats in the newer ring |
| `cluster start` after `node remove --force` | Failed after 120 s | Starts in 9 s |
| A node with another cluster's directory | Kept running | Exits after 5 s |
| `--set foo=1` | A syntax error | Names the unknown setting |

The tests of the first, second and fourth fail with the fix reverted.

For the first, limiting the depth of a key's queue was considered and not built: a pipeline without a quorum would then take
one deadline per batch.

## Histories under faults

Each run of [the checker](../tools/promise-check/README.md) injects all eight faults. The seed fixes their order, not the
timing. "Short grace" is `tombstone.grace_ms=30000`, which lets tombstones be collected within the run.

| Build | Seed | Nodes | Acknowledged writes | Reads | Promises 1, 2, 3, 6 | Promise 5: last of 2,000 errors |
|---|---|---|---|---|---|---|
| First version of the pipeline fix | 1 | 5 | 36,235 | 42,829 | pass | **3.60 s: fail** |
| | 2 | 3, short grace | 52,730 | 64,397 | pass | 1.97 s |
| Second version | 3 | 4, short grace | 43,343 | 50,934 | pass | 1.62 s |
| 2d9c972 | 1 | 5 | 40,453 | 47,887 | pass | 1.57 s |
| | 5 | 6, short grace | 44,758 | 52,732 | pass | 1.61 s |
| e20c41d | 6 | 5 | 46,697 | 54,260 | pass | 1.62 s |
| | 7 | 4, short grace | 44,287 | 51,891 | pass | 1.62 s |

The first version of the fix read past a stalled window after 400 ms, and gave those commands a whole new deadline. With the
100 ms tick, that left no margin under 2 s. The second waits 300 ms and charges that wait to their deadline. This explains
1.97 s, but not all of 3.60 s; that run was at a load average near 100, and the delay did not recur.

The first workload was too weak during pauses: every client soon waited on the paused node, and one fault saw only 300 writes.
From the third run on, two thirds of the clients avoid paused nodes.

One more run, at `7861181` with the spare copy on by default, passed promises 1, 2, 3, 5 and 6 over 42,450 acknowledged writes.

## Open points

- `PipelineTest.boundsAndDisconnectsAClientThatDoesNotRead` failed once at a load average near 100: two of its three in-process nodes did not answer for 9 s. [Overload](overload.md#large-reads) has the cause.
- For a moment after `cluster init` returns, writes can be `HINTED` (352 of the first 1,000). Since fixed: see [monitoring.md](monitoring.md).
- In a 3-node cluster, `node remove --force` is refused until a fourth node has been added.
- Not checked here: network partitions, power loss, TLS and passwords.
