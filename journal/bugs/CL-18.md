# CL-18: The YCSB binding lost an insert that followed an update

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** After insert, update and insert of one record, a read returned the old fields, and the next update removed the inserted ones.

**Cause.** An insert replaced only the versions of its own writer, and an update has no writer. The merge of the two siblings preferred the fields with more updates.

**Fix.** An insert reads the record and writes with that context. Its fields continue the update counts, so they also win over the unchanged fields of a concurrent update.
Ordering fields by a timestamp would have kept the insert blind, but made it depend on the clients' clocks.

**Tests.** `YcsbIT.insertReplacesAnUpdatedRecord` failed before the fix. `ycsb_insert_after_update_is_lost.py` passes.

**Cost.** The load phase has one quorum read per record. Its rate was not measured again.
