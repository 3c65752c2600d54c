# FE-11: The idle timeout cuts an event on a slow link

Status: fixed

The independent tester of public bug reports (a model) found it at 96 kbit/s. Each connection ended within its first event, of 1.5 MB.

**Cause.** An event was one write, and only a completed write resets the idle timeout. Other bodies had parts of 1 MiB, with the same effect.

**Fix.** Events and bodies leave in parts of 64 KiB.

**Tests.** `HttpConnectionTest.writesALargeEventInParts` failed without the fix. `event_stream_never_advances_on_slow_link.py` passes.

**Cost.** A large body takes 16 times as many tasks, which was not measured. A client that reads slowly holds its reply's budget longer.
