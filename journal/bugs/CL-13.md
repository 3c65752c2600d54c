# CL-13: Failover sent a large put four times over a slow link

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** On a link of 10 Mbit/s, 7 of 10 puts of 1 MiB timed out, and the client sent 42 MB.

**Cause.** A node is silent while it receives a request. After 45 ms the client sent the value to the next node, outside its budget, and the copies shared the link.

**Fix.** No hedge or failover starts before the request's transfer time, which is half of the timeout per MiB. A slower link could not carry a second copy in time. The budget of TI-6 also counts bytes.
Progress of the socket's output was rejected as a signal, because the kernel's send buffer hides it.

**Tests.** `ClientFaultTest.resendsALargePutOnlyAfterItsTransferTime` failed before the fix. In `large_put_fails_on_slow_link.py`, all 10 puts succeed, the last ones in 880 ms, with 10.5 MB sent.

**Cost.** A put of 1 MiB leaves a frozen node after 950 ms instead of 45 ms, and one of 100 KB after 90 ms. Requests of up to 10 KB are not delayed.
