# FE-1: A scan skips the rest of a partition beside an oversized key

Status: fixed

The independent feed tester (a model) found it on real processes. `KV.SCAN` and `weir export` ended without an error, and lacked 94 of 2,999 keys.

**Cause.** A page that met a key with `TOOLARGE` ended at its last entry, but its cursor paired that key with the partition that the scan had reached since.

**Fix.** A cursor takes the partition of its key. The scan of `START` uses the same constructor.

**Tests.** `ScanTest.skipsNoKeyAfterAnOversizedKeyThatStartsAPartition` failed without the fix. `export_skips_keys_after_oversized_key.py` passes.

**Cost.** None. An export of 0.4.0 from a cluster that had such a key may be incomplete.
