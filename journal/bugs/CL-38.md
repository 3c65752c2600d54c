# CL-38: Invisible characters in a secret file became guessable secrets

Status: fixed

**Found by** the independent client tester (a model), also on 0.2.0.

**How it showed.** A line that was appended in UTF-16 left a line with one NUL byte, and `AUTH` accepted that byte. In the peer secret file it equals the empty HMAC key, so a node without any secret joined.
A line with only U+00A0 or U+200B was a password too. After a password, such a character made the node reject that password.

**Cause.** NUL is valid UTF-8, and `String.strip` removes none of these characters.

**Fix.** Invariant: a secret is what an editor shows. A value with a control character, or with a space or format character at an end, is refused with its line and code point.
The same mistake applied to settings and environment variables, where an empty assignment in a script with CRLF gave the secret `\r`.

Stripping those characters was rejected: a node would silently use another secret than its peers and clients of 0.2.0 with the same file.

**Tests.** `PasswordFileTest.refusesAnInvisibleCharacter`, `ConfigurationTest.refusesABlankSecretInTheEnvironment` and a case of `namesTheCauseAndNoSecret` failed without the fix. The script is `secret_file_yields_guessable_secret.py`.

**Cost.** A node or client with such a secret no longer starts.

The tester of the fix (a model) found that blank letters, marks and symbols, such as U+3164 and U+2800, are still passwords. No editor adds those by itself.
