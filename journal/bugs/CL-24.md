# CL-24: The Java gateway example built its keys with the locale's digits

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** With the locale ar_EG, range reads found none of 100 stored reports. `dispatcher.py` also split a job at the byte 0x1D.

**Cause.** `%d` of `String.formatted` uses the default locale, and `splitlines` splits at more than line feeds.

**Fix.** The Java examples format keys with `Locale.ROOT`, and both dispatchers split only at line feeds. The client library formats no key with `%d`, and `bin/weir` sets the locale of its own commands.

**Tests.** `ExamplesIT` runs the Java examples with ar_EG, and fails with the old ones. `java_example_keys_depend_on_locale.py` passes.

**Cost.** None.
