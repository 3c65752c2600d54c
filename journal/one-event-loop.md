# One event loop for each node

The starting design had one loop for each shard of partitions, with one shard on a small node. The
fleet's nodes have 2 cores, so that is one loop and the storage threads.

Several loops in one process need a hand-over between the loop that owns a client connection and the
loop that owns the partition, and peer connections for each pair of shards. Both divide the batches
on which the CPU cost depends. They would also be code that the main job never runs.

Decision (reasoned, not measured): one loop. A larger host runs one node for each 2 to 4 cores.
Placement keeps the copies of a key on distinct hosts, and an acknowledgement needs two hosts.
The cost is one JVM for each node.
