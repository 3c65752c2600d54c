# CL-15: A new CA hides the expiry of the one in use

Status: fixed

**Found by.** The independent guards tester (a model).

**How it showed.** With a new CA of the same subject in the trust file, the issuing CA had 3 days left and the metric showed 365.

**Cause.** The root was chosen by its subject and the latest expiry.

**Fix.** Only a root whose key verifies the node's chain is considered.

**Tests.** `TlsContextsTest` failed before the fix. `new_ca_hides_expiry_of_issuing_ca.py` passes.

**Cost.** None.
