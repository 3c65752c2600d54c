# CL-17: Four small items of clients and guards

Status: open (not reached)

**Found by.** The independent review of the journal (a model).

**How it showed.** About 1 in 3 million Java writes got an early `UNAVAILABLE`. A secret file that stays cut off within a line is accepted. A flood on a key with 128 metadata entries, or of `KV.MGET` or `CLUSTER SLOTS`, raised the median of other writes to 51 to 187 ms. The TLS close had been checked against the source of another Netty version.

**Cause.** The sampled early errors were writes to shared keys that one attempt or replica refused while another could store them. That outcome is unknown, so the answer is true; their rate was not counted again.
A truncated secret file has the bytes of a valid one without a final line feed, which `printf` and secret managers write. The metadata budget charges only the entries beyond 128.

**Fix.** None. The TLS item needs none: `ImmediateCloseHandlerTest` runs the `SslHandler` that ships, and passes with Netty 4.2.22.

**Tests.** `CredentialStoreTest.acceptsNoSecretThatStaysTruncated` and `MetadataBudgetTest.chargesWritesToAKeyWith128Entries` are expected failures.

**Cost.** None.
