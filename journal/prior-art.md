# What Weir takes from other systems

The user reported three outages: a restart that rebuilt 64 hash trees at once, a disk at 20x latency
that still accepted connections while repair streamed to it, and a transfer that hung halfway. In
each, a client write waited for something that background work or one sick node held. This entry
records what other systems do about that. The facts come from a survey of their sources, defaults
and bug reports; none of these systems was run for this entry.

## Throttling

| System | What it does | Taken | Left, and why |
|---|---|---|---|
| Riak | A put spends a token to update the tree asynchronously, and calls the tree process when the 90 are gone (basho/riak#981). | Nothing. | The backpressure lands on client writes. Weir's tree update is an addition inside the write, so there is no queue to fill. |
| Riak | Repair sleeps according to the longest queue in the cluster. | Feedback. | One silent node selects the longest sleep everywhere. Weir throttles per node. |
| Cassandra | A static limit for each activity. | A fixed-rate mode, for comparison. | Nothing limits the sum, and a constant is wrong both idle and at peak. |
| ScyllaDB, Ceph | One scheduler with a share or reservation for each class. | One scheduler for all background work, with a floor. Both have had outages from work that bypassed it. | A disk model measured at setup, which a sick disk no longer matches. |
| CockroachDB | Background CPU follows scheduler latency; byte tokens return when the receiver admits. | Latency as the signal, and credit from the receiver. Weir's repair is pulled, so the next request is the credit. | Steps that take 100 s from maximum to minimum, and tokens for foreground writes. |
| RocksDB | Stalls writers when compaction falls behind. | Maintenance gets a rate that rises with its backlog. | The stall: Weir acknowledges from its own log. |

## Cool-down

Published detectors need seconds to minutes (Voldemort: slower than 5 s; TiKV: 7 rounds of probes;
CockroachDB's breaker: 60 s). One slow node of 120 holds a copy of 2.5% of the keys, which is
enough to own the p99. So detection cannot be what protects latency. Weir sends to all three
replicas and waits for two, never needs the coordinator's disk, and treats detection as a way to
stop wasting work.

| Source | Taken |
|---|---|
| Cassandra's failure detector misses a slow disk, since heartbeats continue. | Measure durable writes; a probe includes a sync. |
| CockroachDB's WAL failover samples the age of the write in progress. | A stalled disk completes no sample, so use the age of the oldest unanswered request and of the oldest pending sync. |
| Envoy ejects outliers relative to their peers, up to a share. | Limits are multiples of the median, and the cooled share is capped. |
| ScyllaDB's pending replica writes share one memory limit (scylladb/scylladb#7249). | A window for each peer. A full one diverts, and blocks nothing else. |
| A slow host raises Cassandra's speculation percentile (CASSANDRA-14293). | The hedge delay follows the median and has a constant cap. |
| Finagle and gRPC budget their retries. | Hedges are limited to a share of the requests. |
| Riak had to add `node_confirms` and `sync_on_write`. | An acknowledgement always means two nodes and two syncs. |

## Forced operations

| Source | Taken |
|---|---|
| Riak starts only the first 8 pending transfers under load (basho/riak_core#1013); a hung ScyllaDB migration blocked a node removal (scylladb/scylladb#20227). | A transfer is a record for one partition, with no lock and no cluster-wide barrier. |
| Cassandra's TCM: epochs from a linearized log, on every message. | Placement epochs, checked on every reply. |
| ScyllaDB's fences and session ids. | A fence before the commit, and an id for each attempt. |
| Riak's `force-remove` and Cassandra's `assassinate` move no data and act on a whole node. | Left. `abort` and `force` act on one transfer, have a dry run, and refuse what could lose a write. |
| TiKV's unsafe recovery bans the failed stores. | A removed node's name is banned for good. |
