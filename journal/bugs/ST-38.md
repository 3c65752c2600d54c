# ST-38: A slow flush leaves the log and the replay without a bound

Status: fixed

**Found by** the independent design review, and shown by the independent liveness tester (both models).

**How it showed.** With a sync delay of 100 ms and 24 MB/s of history, each log reached 2.2 GiB in 95 s and kept growing, against a checkpoint size of 512 MiB.

**Cause.** A flush synced every 512 KiB, which is 5 MB/s on such a disk, while the log groups its commits. Only the size of new key states ended a flush, so each checkpoint took longer than the last.

**Fix.** Invariant: a flush ends once the log has grown by `storage.checkpoint_kib` during it. That bounds the replay. It would not free the log, whose values are still live, so a flush also syncs only every 8 MiB once the next checkpoint is a quarter due.

**Test.** `RunFaultTest.flushEndsOnceTheNextCheckpointIsDue` failed without the fix. The script is `slow_flush_leaves_log_unbounded.py`.

**Cost.** History that a flush leaves behind stays uncompressed. A commit can queue behind 8 MiB of an urgent flush, instead of 512 KiB.
