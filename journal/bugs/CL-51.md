# CL-51: An empty password setting serves clients without a password

Status: fixed

**Found by.** The independent guards tester (a model), from a lead in this journal.

**How it showed.** `--set auth.password_file=$FILE` with an unset variable started a loopback node that accepted every client. In a config file, `auth.password = ; unused` made `; unused` the password.

**Cause.** The empty text was both the default and a value, so a source that was set to it counted as absent. Only `#` was known as a comment.

**Fix.** Invariant: a secret is absent only if none of its three sources is set. The same mistake was in `WEIR_PASSWORD=` and the other variables, and in `tls.certificate_file=` with `tls.key_file=`, which turned TLS off. All are refused at the start.
An empty source beside one with a value stays valid, because the node then has the secret. `;` and `//` count as comments where `#` did, in config files and in secret files.

**Tests.** Eleven cases of `ConfigurationTest` failed before. `empty_password_file_setting_disables_password.py` passes.

**Cost.** A node that used an empty setting or variable to mean "none" does not start until it is removed. Neither does one whose secret looks like such a comment.

**Checked again on a real node.** An empty setting, an empty file and `; unused` each stop the start. With the line `secret  # old` in a secret file, `AUTH` accepts only that whole text, and none of its parts.
That stays: such a value is no easier to guess than `secret`, and refusing it would stop nodes whose passphrase contains ` #`.
