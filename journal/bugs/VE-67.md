# VE-67: After an upgrade, values that 0.4.0 had preserved survived their writer's delete

Status: fixed where the key still has the original's marker

**Found by** the independent versions tester (a model), as a lead: ten values survived in one run. A second run had 41, and `KV.GET` showed no writer for any of them.

**Cause.** They are [VE-54](VE-54.md)'s values. 0.4.0, and 0.4.1 until every member runs it, preserve a value under an actor that is a hash of its dot. That entry assumed that nothing leads back to the writer.

**Fix.** The key keeps the original's marker if it outlasts the late one, as it does without a TTL under an expiring sequence. A merge that brings a later, higher sequence hashes that writer's markers, and removes a copy with such an actor.

**What remains.** The information is gone if the late marker, or a sequence that 0.4.0 applied, has pruned the original's marker. A write with the key's context then replaces the value.

**Tests.** `CopyMergerTest.laterSequenceReplacesAValueThatThePreviousReleaseLeftWithoutAWriter` failed without the fix. The script is `upgrade_keeps_restarts_below_unequal_bounds.py`.

**Cost.** Each merge into a key with several versions checks the lengths of their actor ids. No format changes.
