# CL-68: Writes go to a node that the client's reads already avoid

Status: fixed

**Found by.** The independent tester of the client fixes (a model). It is a regression from [CL-53](CL-53.md).

**How it showed.** A client read all the time and wrote rarely. Six seconds after a cut link, a pause or a reboot of one node, 1 to 5 of 60 writes without a writer failed, in 12 of 12 faults. With 0.4.0, none failed in 11 of 12.

**Cause.** Reads and writes now have separate connections, each with its own `NodeHealth`. An idle connection gets no `PING`, so the write side learns of a silent node only from a write.

**Fix.** When a dispatcher finds a node unresponsive or loses its connection, the other dispatcher of that event loop sends a `PING` on its own connection, and judges by the answer. CL-53's fix stays, because large reads failed other callers' writes without any fault.

**Tests.** `ClientFaultTest.writeWithNoWriterAvoidsANodeThatOnlyReadsHaveFoundSilent` failed without the fix. `known_silent_node_gets_writes.py` passed 1 of 1 runs.

**Cost.** One `PING` for each such event.
