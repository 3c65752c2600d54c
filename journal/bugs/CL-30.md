# CL-30: The Python examples failed with redis-py 4.3 when their seed died

Status: fixed

**Found by** the independent clients tester (a model).

**How it showed.** The gateway exited with `cannot pickle '_thread.lock' object` after the node at its address was killed.

**Cause.** redis-py 4.3.4 deep-copies its connection options before it asks another node for the slot table. They include a bound method of the client, which holds locks.

**Fix.** The examples' client returns itself from `__deepcopy__`. Other programs on that version need the same.

**Tests.** `python_gateway_fails_when_seed_dies.py` failed before the fix, and passes. `ExamplesIT.pythonClientSendsPutWithoutWriterOnce` copies the client.

**Cost.** None.
