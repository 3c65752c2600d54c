# CL-19: The CLI used another key if an argument was not UTF-8

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** With ISO 8859-1 arguments, `weir delete driver:Möller` deleted `driver:Müller`. `weir put KEY -hold` printed the help, stored nothing and exited with 0.

**Cause.** The JVM decodes each invalid byte as U+FFFD. The parser took `-hold` for a cluster of short options that begins with `-h`.

**Fix.** Every command refuses an argument with U+FFFD, which also covers paths and names. Short options are not clustered.

**Tests.** Three new cases of `MainTest.badArgumentsNameTheCauseAndCreateNothing` failed before the fix. `cli_merges_keys_that_are_not_utf8.py` passes.

**Cost.** A real U+FFFD is refused too. Such a value needs `--file`, and such a key HTTP or RESP.
