# ST-31: A node whose disk reads block is `HEALTHY`

Status: fixed

**Found by** the independent operator tester (a model), also on 0.2.0.

**How it showed.** All disk reads of one node blocked for 45 s, and `weir status --wait` exited with 0. After another node stopped, 1,000 of 1,000 reads failed.
The data loss check also counted such a node, so `node replace` gave up the other copy of 20,000 `OK` writes ([ME-3](ME-3.md)).

**Cause.** The status had errors and the age of a log sync, but not the age of a read ([ST-14](ST-14.md)). The caches answered the read of the data loss check.

**Fix.** A read task that has run for 20 s raises `DISK_ERROR`. The limit leaves time for background threads on a busy host. The data loss check now reads segments from the device.

The tester also blocked checkpoints, value files and blobs for up to 100 s. The status stayed `HEALTHY` and no request failed, since the log holds those writes. That is unchanged.

**Tests.** `DiskErrorTest.reportsAReadThatDoesNotReturn` failed without the fix. `probeReadsTheDeviceAlthoughEveryValueIsCached` covers the new read.
The scripts are `stalled_reads_stay_healthy.py` and `loss_check_trusts_node_with_stalled_reads.py`.

**Cost.** Each I/O task records its start time.
