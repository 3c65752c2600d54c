# ST-9: One corrupt byte makes the sweep exhaust the heap

Status: fixed

**Found by.** The independent storage tester (a model).

**How it showed.** With 480 keys of 8 siblings of 128 KiB, a node exited soon after it found a corrupt value, at every start.

**Cause.** The sweep loaded all values of up to 4,096 keys at once.

**Fix.** A step loads only values of the damaged segments, and ends after 1 MiB.

**Tests.** `ValueLoadTest.sweepMovesTheValuesOfOneKeyInBoundedSteps` fails without the limit. `corruption_sweep_exhausts_heap.py` passes. A directory on which 0.2.0 had exited started, and had all 8 siblings of all 480 keys 48 s later.

**Cost.** None.
