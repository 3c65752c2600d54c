# Naming the cause of slow requests

A reporting job raised the write p99 from 13 to 151 ms. The status said `HEALTHY`, no log had a line, and the nodes saw only the proxy that the job used.

## Where requests are timed

One `RequestLog` in each node and proxy sees every data request at the port, where the user is known. The core has no user and no stage marks, so the write path is unchanged. The price is a coarse last stage: `replicas` does not separate the network from the peers' disks. The peers' own entries do.

A request's time starts at its deadline's start, not at its receipt. A bulk load waits in its own pipeline on purpose, and would otherwise fill the log and raise `WRITES_SLOW`.

In a profile of two nodes at 800 writes a second, where frames have about one record, the log had 15 of 1,475 and 5 of 1,352 samples of the event loop.

## Which entries are kept

Valkey keeps the last 128. In an incident nearly every request is slow, so that would be a few milliseconds of history, and an allocation for each request of an overloaded node. The log keeps the slowest of each 100 ms instead. Writes have their own ring, because the heavy reads that cause an incident are always slower than the writes that suffer.

## Clients behind a proxy

| Option | Consequence |
|---|---|
| The proxy tags each request with its client | It changes the frame format and the hot path, for a diagnosis. |
| The CLI asks the proxies | Nothing lists them, and they often listen on loopback only. |
| **The proxy reports to any node every 5 s** | The CLI asks all nodes anyway, and keeps each proxy's latest report. |

A team's own proxy is not trusted, so a node replaces the user names in its report with that of the sender.

## The health code

One slow window follows every restart, so `WRITES_SLOW` needs three in a row. It does not block `status --wait`, because a rolling restart may be the remedy.

With 70 ms added to the syncs of all three nodes, no node was slower than its peers, and `DISK_SLOW` stayed silent. After 42 s the status had `WRITES_SLOW`, with the stage `disk` and the writing user. `weir clients` showed 1,001 writes a second for an offered 1,000, and the job behind a proxy by its name.
