# VE-64: A delete with a context leaves a value that was preserved after its read

Status: open

**Found by** the independent versions tester (a model). 0.4.0 has it too.

**How it showed.** A client read sequence 1. A fenced node then returned with sequence 100. A delete with the read's context got `OK`, and 50 of 50 keys still showed sequence 1.

**Cause.** `LateMarkers` [writes the value again](../restarted-sequences.md#a-preserved-value) in another branch and with another digest, which the earlier context does not cover.

**Fix.** None was attempted. The write would have to add the moved dot to its context, on every path and without creating a branch for keys that have none. A new read's context replaces the value.

**Test.** `context_delete_misses_preserved_value.py` is an expected failure.
