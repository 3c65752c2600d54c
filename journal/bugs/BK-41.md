# BK-41: Clients read replaced values during a chain's restore

Status: fixed

**Found by.** The independent backup tester (a model).

**How it showed.** A value with a TTL had replaced one without. 500 of 500 keys showed the old value until the second pass.

**Cause.** Each copy of a key selected its pass by its own values, so the older copy came first.

**Fix.** A state that remembers any write without a TTL is in the first pass. That property never ends, so no copy with a value precedes a newer one.

**Tests.** `StandbyTest.chainRestoreNeverShowsValueThatOneWithTtlHasReplaced` fails without the fix. `chain_restore_shows_replaced_values.py` passes.

**Cost.** None.
