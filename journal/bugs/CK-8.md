# CK-8: A full-disk test fails now and then with a false `ENOSPC`

Status: fixed

**Found by.** The storage developer (a model), in one of seven runs of `RunFaultTest.deletesFreeRunsOnFullDisk` on an overloaded host.

**How it showed.** A merge failed with `No space left on device`. The first guess was the fix of ST-36, but 0.4.0 failed too: 1 of 40 repetitions.

**Cause.** The test's `BoundedVolume` adds up the files one by one. A trace of its measurements showed passes that counted segments before their deletion, and the reserve file after it had grown into their space. One gave -77,824 free bytes a millisecond after another had given 409,600. With that trace, 7 of 150 repetitions failed.

**Fix.** A measurement repeats until two consecutive passes agree. The capacity and the assertions are unchanged.

**Tests.** With the fix, 0 of 150 repetitions failed on the same overloaded host.

**Cost.** None for the product.
