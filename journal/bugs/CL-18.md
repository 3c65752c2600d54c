# CL-18: The YCSB binding lost an insert that followed an update

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** After insert, update and insert of one record, a read returned the old fields, and the next update removed the inserted ones.

**Cause.** An insert replaced only the versions of its own writer, and an update has no writer. The merge of the two siblings preferred the fields with more updates.

**Fix.** An insert reads the record and writes with that context. Its fields continue the update counts, so they also win over the unchanged fields of a concurrent update.
Ordering fields by a timestamp would have kept the insert blind, but made it depend on the clients' clocks.

The first version dropped the insert's writer, and with it the client's failover. The independent reviewer of the client fixes (a model) found that one killed node then ended a load at 32,610 of 48,000 records.
Each thread's inserts now have a writer of their own.

**Tests.** `YcsbIT.insertReplacesAnUpdatedRecord` failed before the fix. `ycsb_insert_after_update_is_lost.py` and `ycsb_load_stops_at_one_fault.py` pass.

**Cost.** The load phase has one quorum read per record. Its rate was not measured again.
