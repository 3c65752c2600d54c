# CL-36: A comment in a config file became a password

Status: fixed

**Found by** the independent operator tester (a model).

**How it showed.** After `auth.read_only_password =   # unused`, `AUTH "# unused"` succeeded.

**Cause.** The check for a trailing comment looked for whitespace before `#` in the value, from which that whitespace had been removed. A secret file whose only line is a comment had the same effect.

**Fix.** The check reads the whole line. Both kinds of file also refuse a value that starts with `#` and has whitespace or nothing else. The first fix missed `#TODO set this`, as another tester (a model) showed. `NAME=#abc` and a secret file with only `#abc` stay valid.

**Tests.** Three cases each of `ConfigurationTest.namesTheCauseAndNoSecret` and `CredentialStoreTest.keepsThePreviousPasswordAfterAnInvalidChange` failed without the fix.

**Cost.** A node with such a file no longer starts.
