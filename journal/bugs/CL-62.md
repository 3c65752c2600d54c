# CL-62: The documented password rotation fails requests through the proxy

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** With the proxy treated as a client, 57 requests got `NOAUTH`. Treated as a node, it failed 33.

**Cause.** The steps did not name the proxy, which is both. It sends the first line of its password file and accepts every line.

**Fix.** `docs/security.md` gives the proxy the new password followed by the old one, at the start of step 2. The code is unchanged.

**Tests.** `password_rotation_fails_proxy_requests.py` follows the documented steps, which are now those of its former control, and passes.

**Cost.** None.
