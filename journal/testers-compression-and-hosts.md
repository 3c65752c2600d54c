# Independent test of compressed values, recovery, shared reads and shared processes

The tester wrote none of the code. It read it, and then ran real nodes with the small footprint, on a host with a load of 60 to 170 on 32 cores. Latencies were ignored.

## Finds

**One host could hold most metadata voters.** With 3, 1 and 1 nodes on three hosts, all five nodes were voters. The status was `HEALTHY`, but `host restart` of the first host waited for ever, and its loss would have stopped the metadata log.
With 3, 2 and 2 nodes, the control, the voters were spread. Only three hosts of which two have one node cannot place 5 voters with at most 2 on each, so such a cluster now has 3 voters.
`MetadataLogTest.electsALeaderAfterTheLossOfAHostWithThreeNodes` fails without that.

**Replicas keep different values that a client sent with one hash.** That is [VE-98](bugs/VE-98.md), and it is open.

**The promise check never sent a compressed value,** because its values were random or short. Six of seven open-loop values now compress, and the nodes' logs then had dictionaries in 239 files.
