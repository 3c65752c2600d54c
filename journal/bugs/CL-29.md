# CL-29: A large read times out on a slow link

Status: partly fixed

**Found by** the independent clients tester (a model). It is the read side of [CL-13](CL-13.md), and 0.2.0 has it too.

**How it showed.** On a downlink of 7 Mbit/s, 12 of 16 Java reads of 1 MiB timed out. redis-cli read each in 1.26 s.

**Cause.** The client hedged and failed over while the reply was arriving, and the copies shared the link.

**Fix.** No read is sent again while a reply is incomplete on its connection. After that, 1 of 24 `get`s and 0 of 8 range reads timed out. At a load average of 110, 3 of 8 range reads did.
That alone made `multiGet` worse, with failed keys in 6 of 8 rounds against the tester's 1 of 8. A batch now also waits while any connection of the client receives a slow reply, which gave 3 of 16.

A hedge that started before the first byte of a large reply still shared the link with it, and 9 of 40 `multiGet`s timed out. The connection on which a reply starts first now claims its reads.
One that carries only claimed or finished reads is closed after 20 ms of an incomplete reply. Then 0 of 40 timed out on a quiet host, and 5 and 4 of 40 on a loaded one. Those failures were not traced.

**Tried.** A build that logged every attempt timed out in 9 of 40 `multiGet`s. Of its 17 failed batches, 8 had been sent again after about 50 ms of silence, and 9 were sent once.
A build that never hedged or failed over still timed out in 2 of 40. The link dropped 12,947 packets while it carried 32,018, so that remainder probably comes from TCP's retransmissions on three competing connections.

**Tests.** In `ClientFaultTest`, `resendsAReadOnlyAfterItsReplyHasStoppedArriving` and `resendsNoBatchWhileAReplyArrivesSlowlyOnAnotherConnection` failed without the fix.
`readsALargeValueOnceIfItsReplyStartsLate` counts 2 MB on the link without the last change. `large_get_fails_on_slow_link.py --multi-get` remains an expected failure, and can pass.

**Cost.** Reads leave a node that freezes within a reply after 500 ms instead of 45 ms. On a slow link, a batch can wait three quarters of the timeout for a frozen node.
A node whose connection was closed cools down. TCP's retransmissions alone can still exceed a timeout that the transfer nearly fills.

## A wrong proof that no fix is possible

It concerned the resend before a reply starts. In one history the node is frozen, and in the other the first packets of its large reply are lost. For 45 ms the client receives nothing in both.
It must send the read elsewhere in the first, to keep its promise of failover. In the second, that copy shares the link. The argument overlooked that a resend can be cancelled.
