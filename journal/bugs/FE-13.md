# FE-13: A value that is not UTF-8 stops `geofence.py` at every start

Status: fixed

The independent feed tester (a model) found it on real processes.

**Cause.** Its client decoded the whole page before the program could skip the value.

**Fix.** The program reads bytes, and decodes each key and value itself.

**Tests.** `geofence_example_stops_at_binary_value.py` failed before and passes. `ExamplesIT.geofencePassesABinaryValueAndReportsAnExpiry` has the same value, and fails if the program decodes every value.

**Cost.** None.
