# BK-11: One bad restore page stops all replicas

Status: fixed

The independent guards tester (a model) found it with a hand-built page that had the horizon -1.

**Cause.** A derived tombstone copied the horizon into a range, which the encoder wrote and the decoder refused.

**Fix.** The page's decoder refuses times that are negative or could overflow. The state's decoder accepts such a range, so a row that 0.2.0 stored is readable.

**Tests.** `BackupPageTest.pageWithImpossibleTimeIsRefused` and `KeyStateCodecTest.storedStateWithNegativeHorizonStaysUsable` failed without the fix. `restore_page_with_negative_horizon_stops_cluster.py` passed (one run).

**Cost.** None.
