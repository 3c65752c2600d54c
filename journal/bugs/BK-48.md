# BK-48: `weir backup` fails where the temporary directory is `noexec`

Status: fixed

**Found by.** The independent tester of the operator tools (a model).

**How it showed.** The command ended with a stack trace from the Zstandard library.

**Cause.** That library unpacks its native code into `java.io.tmpdir`.

**Fix.** `PageCompression` loads it first, also tries the home directory, and otherwise names the setting in its error.

**Tests.** `PageCompressionTest.libraryIsLoadedFromHomeIfTemporaryDirectoryFails` fails without the second directory. `backup_fails_with_noexec_temporary_directory.py` passes, and its backup exits with 0.

**Cost.** None.
