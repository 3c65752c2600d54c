# TI-5: Replies can take over 2 s

Status: open (not reached)

**Found by.** The independent liveness tester (a model), and earlier fault tests.

**How it showed.** Replies took 2.7 s after all nodes restarted on few cores, and 4.3 s in a flood of pipelines with two stalled disks. The script took 11.6 s on a host with a load average near 70, and its control 1.57 s. These times include the queue of the flood tool.

**Cause.** Not established. Input waits in socket buffers, where no deadline runs, and a cold event loop has passes of over 1 s.

**Fix.** None was tried.

**Tests.** `pipeline_flood_delays_errors.py` is the expected failure.
