# Spatial index

## Problem

A viewport of 559 among 200,000 vehicles took a scan of 4.7 s and 235 MB. The target is 4 million vehicles and 400,000 changes/s on 4 cores and 4 GiB,
with a viewport of 1,000 in 10 ms at the p99, a lag of 500 ms and a start within 30 s.

## Where the index lives

By reasoning only: an index on the nodes would add work to each write, and send each viewport to all 120 nodes, because slots do not follow geography.
A separate process costs the nodes only the [change feed](change-feed.md), and can be restarted or duplicated freely.
