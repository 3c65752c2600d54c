# ST-10: The end of a disk stall stops a healthy repair source

Status: fixed

**Found by.** The independent storage tester (a model).

**How it showed.** A node listed 256 small keys, stalled, and fetched them after each had grown to 1 MiB. Its source ran out of heap.

**Cause.** The source applied the byte limit after it had loaded all values. So did a backup.

**Fix.** `Store.readStates` lets its caller select from the current metadata before anything is loaded, and again after a retry. The load then needs a reservation.

**Tests.** `stalled_replica_ends_repair_source.py` failed on 0.2.0 and passes. `LargeKeyTest.sourceLoadsNoMoreThanOnePartOfKeysThatGrewAfterTheirListing` fails without the selection.

**Cost.** None.
