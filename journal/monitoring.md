# Dashboard and alerts

## Problem

An on-call engineer must see the cause and the next command within seconds, at 120 nodes, without adding load to the write
path. A lost metadata quorum and a stalled transfer are cluster-wide facts that no node's own metrics showed.

## Options

These were reasoned about, not measured against each other.

| Option | Outcome |
|---|---|
| The browser polls every node's `/metrics` | Rejected. It needs CORS, which the HTTP port refuses by design, and 120 requests per refresh. |
| Each node keeps a history | Rejected. It would survive a reload, but duplicates Prometheus and enlarges every status reply. |
| The browser polls `/v1/status` and keeps the history | Chosen. Each report grows by seven numbers that the coordinator and the scheduler already compute. |
| Alerts restate the health checks in PromQL | Rejected. Two definitions of "slow" would drift apart. |
| `/metrics` includes the health checks | Rejected. 120 scrapes that each ask 120 members are 14,400 calls per interval. |
| `/metrics/cluster`, scraped on three nodes | Chosen: 360 calls per interval. |

The nodes' p99 values cannot be merged, so the dashboard shows the worst and the median node. The alert uses the histogram.

The browser's Basic prompt was rejected for the login: the status needs the operator password and the key look-up the
client password, and a browser keeps one per realm.

## What running it found

- `weir_requests_total` had no series for an error until the first such error, so `rate()` missed the first burst. The test
  that compares the rules with a real node's metrics failed on it. The two error series now start at 0.
- In the runbook's full-disk exercise, `weir status` led with `DISK_ERROR` ("repair the disk and restart the node") and added
  `DISK_SLOW`. Both were wrong advice: freeing space is enough. `DISK_FULL` also had a fixed threshold of 1 GiB, which a node
  with a large index never reaches, because it refuses writes earlier. A full disk is now reported as only that.
- After three of six nodes restarted with empty directories, the metadata quorum returned and the status was `HEALTHY`,
  although keys with all three replicas on those nodes were gone. See below.

## Reporting data loss

| Option | Outcome |
|---|---|
| Report any replica that caught up from a source that was not caught up | Reasoned only. One erased disk beside an ordinary restart would be reported as a loss. |
| Each node records when its copy was missing, and the status intersects the intervals | Reasoned only. It depends on clocks. |
| Record it in the view | Reasoned only. It survives the node, but needs the metadata quorum, which the same failure often takes. |
| A sync source says whether it is restoring a lost copy; a replica in the same state records the pair on its disk | Chosen. Catch-up must sync from every other replica, so the first to finish has seen the other. |

An empty disk looks like a new cluster's until a peer remembers an earlier process, and three erased replicas can finish among
themselves before that. The pair is therefore held in memory, and recorded when the rollback is confirmed (`ClusterStatusTest`).

## Hinted writes after init

Cold JVMs cool each other down while they apply the first view, and init returned once the view was durable. It now waits until every
node is caught up and has measured all its peers as healthy. Six nodes on 2 cores, 1,008 writes directly after init, three runs:

| Build | `HINTED` | Init |
|---|---|---|
| Before | 872, 874, 922 | 3.9 to 5.5 s |
| After | 0, 0, 0 | 6.8 to 9.2 s |

## `HANDOFF_FAILING` beside a slow disk

A node with a slow disk fetches hints at its floor rate, so offers can time out while it makes progress. The check is now left out when
the target's own disk check names the cause. Its age also counted from the first failure to the present, so one failed offer was
reported for 12 s. It now counts to the last failure, and the series expires 2 s after that once an offer has succeeded.

With 50 ms more per sync on one of six small nodes at 2,000 writes/s, 28 of 70 status polls showed the check before, and none after.
