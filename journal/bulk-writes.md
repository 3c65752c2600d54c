# Batch writes and imports

## Problem

HTTP took one write per request: 500 reports needed 2.8 s on one connection. Nothing could load an export.

## When the results leave

| Option | Result |
|---|---|
| After the body | Every client works, and the status can describe the whole. But the results must be held, so a body needs a limit. |
| At once, with backpressure | A client that reads only after it has sent the body, such as Python's `urllib`, blocks once the socket's buffers are full. |
| At once, with 8 MiB of unsent results | Chosen. `urllib` got the results of 200,000 lines, and a client that reads meanwhile has no limit. |

Lines are parsed on the HTTP thread, and go to the event loop in groups of 128. A first version finished the reply twice when a result's write completed synchronously, which closed a persistent connection. The test of a pipelined request found it.

With 1,024 lines in flight instead of 512, four of six cold clusters on two busy cores failed lines. In three, the congested coordinator had lowered its admission limit, and then refused the rest of the upload at once.
The window is 512 again, and `BatchWriteQueue` holds lines back at half of that limit.

## gzip

The input is decompressed in steps of 256 bytes, because deflate can expand a step by 1,032 and that much is reserved first. Memory is thus bounded for any body. The ratio limit of 200 exists for the CPU time, which a small body could otherwise take from all HTTP clients.
Netty's decoder either drops all members after the first, or cannot tell a truncated body from a complete one. `GzipDecoder` therefore uses one decoder per member.

## Imports

Every write has a writer, so a checkpoint only saves time, and one that does not match is ignored. A sibling without a writer gets `import-N` and its timestamp as the sequence. A writer id from the value's hash was rejected, because a key remembers each writer for ever.

Exports had no expiry times, so the first version made all history permanent unless it got `--ttl`. `KV.SCAN` now has `WITHEXPIRY`.

## Figures

Three cold nodes and the client shared 12 cores, with a disk that other work kept busy. Reports had 1 KB. These are single runs, from before the queue above, and with only the client compiler in `weir import`.

| Job | Result |
|---|---|
| 500 reports with `LATEST` in one request | 55 to 84 ms |
| 120,000 such reports | 18.1 s, and 13.2 s when repeated; 11.9 s with gzip |
| `weir import` of 165,000 keys | 11.3 s, with 59 µs of its own CPU time per key |

The batch's rate equals its window divided by the latency of a write, which was about 50 ms.
