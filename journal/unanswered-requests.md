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

## Early `UNAVAILABLE` in the triple fault

About 10 of 2.4 million writes got `UNAVAILABLE` long before their deadline, and the generator kept no error text. It now logs the first message of each kind. Two local runs with 95,000 writes to shared keys
during a fault had no error, so the guess of a refusal that was not final stayed unconfirmed for that build. On later builds, every sampled message on 12 machines was a superseded write to a shared key whose other
attempt had not been answered. The client reported an unknown outcome at the first `SUPERSEDED`. It now waits for the other attempts, and reports `SUPERSEDED` if they are refused too.

The effect on those machines was not counted. One case remains by design: a write with a context that one node stored and another refused has an unknown outcome, so it gets `UNAVAILABLE` before its deadline.
