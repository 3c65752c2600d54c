# Clients that write to every node

## Problem

On 120 machines, release 0.3.0 had a write p99 of 119 ms with no fault when its Java clients used default settings, and 62 ms when they were sharded by slot.
The floor probe did not run on those machines.

## Question for 120 machines

One machine cannot answer this: loopback has no cost per packet that compares with a real path, and 120 loaded nodes do not fit on it.
The smallest cluster with 120 connections per client and the fleet's rate per node is the full one.

1. What is the floor of an unsharded client there, by flush interval?
2. Where does the default client's time go: its I/O thread, the network path of its host, or the nodes?
3. Do promises 3 and 4 hold at that size with bounded holders and sorted runs?
