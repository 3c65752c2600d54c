# TI-5: Replies can take over 2 s

Status: partly fixed

**Found by** the independent liveness tester (a model), and earlier fault tests.

## One pipeline

**How it showed.** With two of three disks stalled, each write of an HTTP pipeline took 1.5 s in turn, and so did RESP writes between `HELLO`s. 50,000 RESP writes took 3.6 s, and 6.0 s with `PING`s between them.

**Cause.** A request's deadline started when it was parsed, also if it had waited in a buffer or the socket behind a failing one.

**Fix.** That wait counts. While no command of a RESP connection succeeds, input that arrived without a gap shares the deadline of the stalled command. A pipelined HTTP request is charged the time of the
failures before it, less 100 ms for keys that have a quorum. Both end half a timeout after the failure, so a client that never stops sending gets a new attempt.

**Tests.** Both cases of `PipelineFailureTest` failed without the fix. The seven pipelines of `ordered_pipeline_delays_errors.py` took 1.51 to 1.90 s; six had failed. In a second run, on a busier host, the one with 100,000 commands failed with 2.12 s.

**Cost.** A request behind a whole timeout of failures gets `OVERLOADED`, even if its own key has a quorum. A pipeline that succeeds is still slowed without a limit, since it is promised not to be refused.

## Floods of pipelines

`pipeline_flood_delays_errors.py` keeps 1 GB of writes outstanding on 8 cores, and is an expected failure. The host had load averages of 20 to 100.

| Server | Refusals per second | Slowest reply, s |
|---|---|---|
| A node | 260,000 to 580,000 | 4.33, 6.05, 2.51, 3.85 |
| A node that sheds after 100 ms while its input is full | 430,000 to 640,000 | 2.89, 3.02 |
| A C program that discards the input uncopied and answers at once | 840,000 to 1,310,000 | 3.17, 1.30, 2.64 |

Earlier shedding gained nothing measurable, and was dropped. Even a server that does no work missed 2 s there, so the flood tool and the host bound this case.

With [write windows](../write-windows.md), one run took 2.89 s at 500,000 refusals per second. At that rate, its million outstanding writes alone take 2 s. The restart below still took 2.6 s on 8 cores.

## A paused node

A stock client of a paused node waits for its own timeout. The Java client enforces the limit itself.
`ordered_pipeline_delays_errors.py --pause hello` is an expected failure.

## A restart of all nodes

Replies took 2.7 s after all nodes restarted on few cores. A cold event loop has passes of over 1 s.

This did not repeat on 8 reserved cores. The restart that rebuilds 64 trees had no late reply in 4 of 4 runs, two of them without the ahead-of-time cache, and neither had the loss of all processes ([CK-4](CK-4.md)).
Those runs preceded any change for it, and 0.2.0 was not run beside them.

A script that writes as soon as a port accepts a connection then showed a cause in the logic. A node bound its ports before it built its services,
so the kernel queued connections for 1.3 s, or about 2 s of the node's CPU time, before anything read them.

**Fix.** The client and HTTP ports are bound last. Their addresses are still checked first, so a node whose port is taken does not start.

**Tests.** In `starting_node_holds_requests.py`, on one core of a busy host, the first write took 3.31 and 3.09 s before the fix, and 0.97 and 1.43 s after it. The control took 1.09 s.
There is no JUnit test, because only the time shows the order. `restart_of_all_nodes_delays_replies.py --two-cores` is the expected failure for cold nodes that lack the CPU time for their load: up to 25 s.
Its five nodes and its generator on 8 cores, two of them shared, still took 1.8 to 2.6 s in one run. On 8 cores at a load average of 100 they had taken 8 to 12 s before the fix.

**Cost.** A starting node refuses connections for that time instead.

A later trial refused every ordered connection's input after half a timeout, also without contention. With `--two-cores` on a busy host, the slowest replies took 7.7 to 12.1 s, against 14.1 to 21.1 s without it (1 run each).
It still missed the limit, and it refused pipelines that succeed: `SheddingTest.runsOldCommandsIfFewConnectionsWait` and two cases of `UnavailableKeyTest` failed. It was undone.
Refusing on a second thread was not built. That thread would have to own the sockets and the order of replies, and would share the same two cores.

## Why no fix is possible

This holds for the paused node. A stock client sends a request on one TCP connection and waits for bytes on it. Only the paused process owns that socket, and it runs no instruction until it resumes.
Its kernel goes on acknowledging the data, and no other node knows of the request.
