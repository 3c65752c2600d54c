# Promise 5 under load: timing requests on their connection

## Problem

The check passed if every operation had a result within 2 s. The Java client ends each operation after 1.9 s, so a server that never answered passed.

## Options

| Option | Assessment |
|---|---|
| Fail on every client timeout | A node may answer `UNAVAILABLE` after 1.5 s, and the retry then times out although no node was late. A write without a writer also times out on a paused node. |
| Give the load's client a timeout of 10 s | Four attempts of 1.5 s look like one slow reply, and the client no longer behaves as in production. |
| Send separate probe writes | Misses a node that drops one reply in many. |
| Time each request on its connection | Chosen. It also finds a missing reply that a hedge has hidden. |

A paused node is allowed to be silent. The client already sends `PING` on a silent connection, so a node counts as running if later requests kept getting answers within 400 ms.
A node whose event loop hangs looks like a paused one. The demo and the fault tests therefore declare the nodes that they pause, and every other node counts as running.

In a demo in which one node was stopped from outside for 2.6 s, hedges kept the slowest result at 416 ms, which the earlier check accepted. The promise now failed for the 2 requests that the node had not answered.
