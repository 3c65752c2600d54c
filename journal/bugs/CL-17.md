# CL-17: Four small items of clients and guards

Status: partly fixed

**Found by** the independent review of the journal (a model).

**An early `UNAVAILABLE`** for about 1 in 3 million Java writes. The samples were writes to shared keys that one attempt or replica refused while another could store them.
[CL-26](CL-26.md) gives those that have a definite outcome that outcome. The rate at 120 nodes could not be counted again.

**A truncated secret file** was accepted as a shorter secret. A reload now refuses a new value without a line feed in a file that had ended with one.
`CredentialStoreTest.acceptsNoSecretThatStaysTruncated` was an expected failure, and passes. An operator who changes from `echo` to `printf` gets `RELOAD_FAILED`, with the remedy.
The Java client applies the same check to its password file, and logs a warning. `ClientCredentialsTest` failed without that.

**One client's flood delays others.** The metadata budget charges only the entries beyond 128. Charging those beyond 32 was tried in 806899d6, and undone. It limited keys with 64 writers to about 4,000 writes/s per node,
which 0.2.0 promises not to limit, and the other clients' p99 still missed 50 ms. `MetadataBudgetTest.chargesWritesToAKeyWith128Entries` stays an expected failure.

| `costly_flood_delays_other_writes.py`, load average 25 to 70 | Median, ms | p99, ms | Errors |
|---|---|---|---|
| `none` | 1 | 5 | 0 |
| `plain`, a flood of ordinary writes | 19, 24 | 50, 79 | 0 |
| `wide-key` before | 119, 0 | 316, 364 | 0, 351 of 448 |
| `wide-key`, charged beyond 32 | 20, 20, 46 | 111, 106, 356 | 0 |
| `wide-key`, charged beyond 16, on a quieter host | 14 | 36 | 0 |
| `mget`, 100 connections | 30, 40 | 110, 424 | 0 |
| `slots`, 200 connections | 15, 14 | 47, 34 | 0 |

The limit of 16 was not taken, because it would meter ordinary keys with nine writers. A flood that saturates a node still raises the p99 past 50 ms, so `wide-key` and `mget` are expected failures.
`slots` failed only on a busy host, with a p99 of 156 ms at a load average of 110, and 55 ms at about 45.

The lower limit also left the burst too small to grow one key to 1,024 entries.

The flood's six pipelines keep up to 6,144 writes in the queues that the other client's write must pass. Three further changes were built and run once each, at a load average of 77 to 93.

| Flood | Build | Median, ms | p99, ms | Errors | Flood's writes/s |
|---|---|---|---|---|---|
| `wide-key` | Unchanged | 113 | 442 | 0; 1,260 of 1,322 in another run | 14,000 |
| `wide-key` | Pipelines share the admission limit | 0 | 377 | 604 of 661 | 9,900 |
| `wide-key` | Their share also shrinks while a loop pass exceeds 8 ms | 55 | 141 | 0 | 10,500 |
| `plain` | The same three | 36, 40, 24 | 158, 147, 62 | 0 | 49,700, 38,100, 50,700 |
| `mget` | Unchanged | 30 | 154 | 0 | |
| `mget` | 4 running reads per connection during a backlog, instead of 16 | 23 | 132 | 0 | |

None reached 50 ms, and none was kept. The shrinking share helped most, but repair lengthens passes too, so it would slow a pipelining gateway during repair.

**The TLS close** needs no fix: `ImmediateCloseHandlerTest` runs the `SslHandler` that ships.

## Why no fix is possible

This holds for the rest of the secret's item. One operator writes the secret `ne` with `printf`, and another's write of `new` stops after two bytes. At a node's start, or after a file without a final line feed, the node sees the same bytes.
**Partly superseded in 0.4.0.** The files do look the same, but the harm is a secret short enough to guess. A node now refuses a last value without a line feed that has fewer than 16 characters, and names the remedy.
A longer prefix of the documented hexadecimal secret still has 64 bits. Requiring the line feed always would refuse what `kubectl create secret --from-literal` and `printf` write, which 0.3.0 accepts.

Two further cases can be told apart, and are refused:

- The deployment guide now creates secrets with the prefix `weir-hex64-`, which states their length. No truncation of one starts a node (`acceptsNoPrefixOfASecretInTheDocumentedFormat`). Weir itself generates no secrets, and to earlier releases the prefix is part of the value.
- A reload refuses an unterminated prefix of a loaded value, also if the file had no final line feed (`refusesAPrefixOfALoadedValueThatHadNoLineFeed`).

The rest is a documented limit. In one history, `printf` writes a new secret S of 16 or more characters. In the other, the write of a longer new secret stops after S. The file, its predecessor and the node's state are equal,
and the first history must start. The node then accepts only all of S, and frees nothing (`ambiguousFileGrantsAccessOnlyWithAllItsSixteenCharacters`, which replaces the expected failure).

Remembering the previous secret across a restart was rejected by reasoning. Its length proves nothing, since a new secret may be shorter. Hashes of its prefixes would let whoever reads a disk recover it one character at a time.

**A further attempt.** A pipeline window of 16 commands cut the errors of `wide-key` from 3,027 to 0, at a p99 of 48 to 53 ms. It also cut one pipeline from 35,000 to 4,900 writes/s, and `mget` still failed, so it was dropped.

## Windows for pipelined writes

A flood of writes no longer fills the admission limit, and `plain` now keeps 50 ms ([write-windows.md](../write-windows.md)). `wide-key` and `mget` still miss it.
The tests are `WriteWindowsTest`, `UnorderedFloodTest` and `BackpressureTest.keepsSeveralPipelinesTogetherWithinAdmissionLimit`.
