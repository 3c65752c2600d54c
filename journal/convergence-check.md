# The convergence check: sequences first, values afterwards

## Problem

The check read each copy with `KV.LOCAL`, which costs a disk read, and had to end within the 60 s that it was testing. At 20,000 writes/s it covered a quarter
of the vehicles and took 29 to 32 s on an idle host. On a busy one it had not ended after 65 s, although no copy was behind after 14 s (`demo.md`). The demo then exited with 1.
A single missing copy had a chance of one in four to be found.

## Options

Only the last was built. The others were reasoned about.

| Option | Assessment |
|---|---|
| Compare the hash trees | Trusts the mechanism under test. |
| A new command that returns a digest of a partition | Scans all stored keys, not only the run's. The generator cannot predict the digest while writes continue or have unknown outcomes. |
| Store each version's arrival time | Needs no deadline, but adds bytes to every record for a test. |
| Confirm copies throughout the run | Adds load to the measured phases, and misses a copy that is lost later. |
| `KV.LOCALSEQ` for every copy, then values without the deadline | Chosen. The command existed, and was used for one node only. |

A copy's lookup costs much less than its write did, so a cluster that took the load can also be checked in time.
A missing copy does not stop the first pass; it goes on a list, and only that list is read again. The earlier sweep left a partition at its first mismatch, so all of its keys were still to be read when repair ended.
Sweeps now time out on failed reads only, never on elapsed time. That also removed the dependence of the checker's own tests on the speed of the host.

## Measurements

One run each, on a 32-core VM where other work took 56 to 73% of the CPU time.

| Demo | Copies confirmed | Last seen behind, s | All confirmed, s | Values verified | Both stages, s |
|---|---|---|---|---|---|
| 5,500 writes/s | 1,056,234 | 1.8 | 7.4 | 285,402 | 15 |
| 20,000 writes/s | 3,684,309 | 6.7 | 9.5 | 236,724 | 15 |

At 20,000 writes/s the write p99 during the check was 63 ms, against 24 ms during the fault. The released transfers run in the same seconds, and their share was not separated.

The demo's sample of values fell from a quarter to a sixteenth at full size. A node verifies each value's checksum, so wrong bytes come from a bug that affects many copies. `weir bench` and the fault tests still verify all values by default.

`ConvergenceBenchmark 100000000 4` runs the generator's side against 120 simulated nodes, on 4 cores. The first pass over 300 million copies took 54 s.
Building a key missed the cache in the write log, so a batch now reads its log entries in a separate loop: 34 s (one run each, on a noisy host). Both runs failed the promise for exactly the 4 missing copies.
That is one generator, where a cluster of that size has 20. It was not run on 120 real nodes; each would look up 2.5 million keys, at 125,000 a second.

## A busy host and promise 4

The demo now sizes itself to the free cores, and reports a long tail as `HOST_LIMITED` if the baseline missed the limit too or other processes were busy during the fault.
A probe of scheduling delay or sync latency was rejected, because Weir's own repair would raise it and so excuse a real failure. Other processes' CPU time does not depend on Weir.

The first version counted only the CPUs that the demo may use. That was wrong: on 2 otherwise unused CPUs of a busy host it measured 0%, while the p99 was 34 ms healthy and 92 ms in the fault, against 26 ms in `demo.md`.
The disk and the physical cores are shared, so it now counts all CPUs too. A neighbour that uses the disk and little CPU time is noticed only through the baseline.

## Its own threads

The check ran on the generator's threads, and made them send up to 72 ms late. Bounding each scan had only halved that, probably because class loading and interpreted code cannot be sliced.
It now has its own threads. The history's methods take a lock for one key at a time, and the write log can be read without one. The checks are unchanged.

One run beside it had a 4-core generator send at most 14 ms late, against 6 to 13 ms in its other phases. There was no paired run with the old threads.
