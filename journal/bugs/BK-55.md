# BK-55: A link sends the source's operator password to the standby

Status: fixed

**Found by.** The review of 0.4.0 that listed its known bugs (by models).

**How it showed.** Without `--target-password-file`, whoever answered at `--target` got the password that reads every key of the source.

**Cause.** That was the default of the option.

**Fix.** The default is `WEIR_TARGET_OPERATOR_PASSWORD`, or no password. A refusal names both.

**Tests.** `ReplicationCommandTest.standbyDoesNotGetThePasswordOfTheSource` fails without the fix.

**Cost.** A link between clusters that share a password needs the variable or the option.
