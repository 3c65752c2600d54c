# Catch-up on a host that lacks CPU time

## Problem

In a rolling upgrade with 30% steal time, an emptied node gained 1,430 keys/s. `benchmarks/run refill --small --nodes 4 --partitions 32 --rate-factor 8 --speedup 1 --history-seconds 40`
reproduced that on a host with a load of 100 to 200 on 32 cores. Each node got half a core, and the emptied one gained 100 keys/s.

## Causes

The scheduler's limit was mostly a wrong guess: the target had none, and the sources used a fiftieth of their 8 MB/s.

- **The window.** It halved on each request over 500 ms, down to 64 KiB. A request there waits for about ten turns of a core, whatever it carries, so the window never grew again.
  A request is now slow only above four round trips, as measured at the least limit, and always above a third of the timeout. The wait for the local store is no part of that round trip, so a slow receiver still gets little.
- **Merges.** From a maintenance backlog of 0.5, a source served recovery at the routine rate, which was 0.3 MB/s. Merges of runs reach that backlog on such a host, and their steps are charged to every limit.
  Catch-up now has the least rate of recovery as its own floor, until the backlog is full. A higher limit did not help, and exempting it from those charges let handoff outrank a large backlog.

With the first change alone, the rate was 700 to 1,000 keys/s, in one run at another load. The second has a simulator test and no measurement.
Nodes whose clients alone take all their CPU time still miss promise 3.

## The warm-up

Clients avoid a node that has just returned, so it looked idle, and ran its [synthetic cluster](warm-up.md). In one refill on a busy host, those threads competed with the catch-up for the first 18 s.
Missing and repaired keys now end the warm-up. That was checked on one real node, and has no test.
